"""Runs `pagegate-bench run --deploy` in a network namespace whose loopback device limits what the
nodes send, as the new host's link would. Prints the report as JSON, with the link's measured rate
and the bytes that crossed it.

Usage: unshare --net python3 measure_deploy.py LINK_MBIT_PER_S BENCHMARK_COMMAND...
"""

import json
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

PROBE_DURATION_S = 2
# The queue before the link. A download that fills it delays every acknowledgement by this much.
QUEUE_DURATION = "100ms"


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def limit_source_ports(ports: list[int], rate: str) -> None:
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:2 htb rate 100gbit quantum 200000 burst 16m cburst 16m")
    run_command(f"tc qdisc add dev lo parent 1:2 tbf rate {rate} burst 256k latency {QUEUE_DURATION}")
    for port in ports:
        run_command(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2")


def remove_limit() -> int:
    """Returns the number of bytes that went through the limit."""
    statistics = json.loads(run_command("tc -json -statistics qdisc show dev lo"))
    run_command("tc qdisc del dev lo root")
    return next(qdisc["bytes"] for qdisc in statistics if qdisc["kind"] == "tbf")


def measure_link_rate(rate: str) -> float:
    """Returns the bytes per second of one TCP connection through the limit."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        limit_source_ports([server.getsockname()[1]], rate)
        receiver, (sender, _) = socket.create_connection(server.getsockname()), server.accept()
    start, buffer, byte_count = time.monotonic(), bytearray(1 << 20), 0

    def send_bytes() -> None:
        with sender:
            while time.monotonic() < start + PROBE_DURATION_S:
                sender.sendall(bytes(1 << 20))

    threading.Thread(target=send_bytes).start()
    while received_count := receiver.recv_into(buffer):
        byte_count += received_count
    remove_limit()
    return byte_count / (time.monotonic() - start)


def list_node_ports() -> list[int]:
    listeners = re.findall(r"127\.[\d.]+:(\d+) .*pid=(\d+)", run_command("ss --listening --tcp --numeric --processes"))
    return [int(port) for port, pid in listeners if b"\0store\0" in Path(f"/proc/{pid}/cmdline").read_bytes()]


def main() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"] or "UP" in run_command("ip link show lo"):
        sys.exit("run this in a new network namespace, with `unshare --net`")
    run_command("ip link set lo up")
    rate = f"{sys.argv[1]}mbit"
    link = {"link_mib_per_s": measure_link_rate(rate) / 2**20}
    benchmark = subprocess.Popen([*sys.argv[2:], "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def follow_phases() -> None:
        for line in benchmark.stderr or []:
            print(line, end="", file=sys.stderr)
            if line == "running\n":
                limit_source_ports(list_node_ports(), rate)
            elif line == "restarting nodes\n":
                link["link_mib"] = remove_limit() / 2**20

    threading.Thread(target=follow_phases).start()
    report = json.loads("".join(benchmark.stdout or []))
    print(json.dumps(report | link))
    sys.exit(benchmark.wait())


if __name__ == "__main__":
    main()
