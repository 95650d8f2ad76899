"""Runs pagegate-bench on a host that reaches three nodes through a router, injects one fault, and prints
each second's commits, ticket latency and traffic. It needs root, and creates its own network and mount namespaces.

Usage: measure.py BINARY_DIRECTORY SCENARIO [ARGUMENT_OF_PAGEGATE_BENCH...]
"""

import atexit
import ctypes
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
NODE_IP, HOST_IP = "10.0.1.2", "10.0.2.2"
METRICS_ADDRESS = "127.0.0.1:7500"
WARMUP_S, FAULT_START_S = 10, 10
CLONE_NEWNS, EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH = 0x20000, 0x8004587D, 2
MOVE_EVENT = f"""
[[event]]
action = "move"
start_s = {WARMUP_S + FAULT_START_S}
interval_s = 1000
fraction = 1.0
duration_s = 0
"""

binary_directory, scenario, extra_arguments = Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[3:]
nodes: dict[int, subprocess.Popen[bytes]] = {}
events: list[tuple[float, str]] = []


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def create_network() -> None:
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount -t tmpfs tmpfs /run/netns")
    run_command("ip netns add router")
    subprocess.run(["ip", "netns", "exec", "router", "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
    for name, address in [("nodes", NODE_IP), ("host", HOST_IP)]:
        gateway = address[:-1] + "1"
        run_command(f"ip netns add {name}")
        run_command(f"ip -n router link add to-{name} type veth peer name eth0 netns {name}")
        for namespace, device, ip in [("router", f"to-{name}", gateway), (name, "eth0", address)]:
            run_command(f"ip -n {namespace} address add {ip}/24 dev {device}")
            run_command(f"ip -n {namespace} link set {device} up")
        run_command(f"ip -n {name} link set lo up")
        run_command(f"ip -n {name} route add default via {gateway}")


def start_node(index: int) -> None:
    command = [binary_directory / "pagegate", "store", "--config", directory / f"cluster/node-{index}.toml"]
    log = (directory / f"node-{index}.log").open("a")
    nodes[index] = subprocess.Popen(["ip", "netns", "exec", "nodes", *command], stderr=log)


def start_timer(delay_s: float, callback: Callable[[], None]) -> None:
    timer = threading.Timer(delay_s, callback)
    timer.daemon = True
    timer.start()


def record_event(name: str) -> None:
    events.append((time.time(), name))


def pause_nodes(indexes: list[int], duration_s: float) -> None:
    for index in indexes:
        nodes[index].send_signal(signal.SIGSTOP)
    record_event(f"pause {indexes}")
    time.sleep(duration_s)
    for index in indexes:
        nodes[index].send_signal(signal.SIGCONT)
    record_event("resume")


def repeat_partitions() -> None:
    for _ in range(8):
        for action, name, duration_s in [("add", "partition", 4), ("del", "heal", 4)]:
            for address in [NODE_IP, HOST_IP]:
                run_command(f"ip -n router route {action} blackhole {address}")
            record_event(name)
            time.sleep(duration_s)


def count_handshakes() -> str:
    command = ["ip", "netns", "exec", "nodes", "curl", "--silent", "--noproxy", "*", f"http://{METRICS_ADDRESS}/metrics"]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return next(line.split()[1] for line in lines if line.startswith("pagegate_node_handshakes_total"))


def repeat_pauses() -> None:
    for _ in range(12):
        pause_nodes([0], 1)
        time.sleep(1)
        record_event(f"{count_handshakes()} handshakes")


def fail_second_member() -> None:
    nodes[2].kill()
    nodes[2].wait()
    record_event("kill 2")
    time.sleep(10)
    start_node(2)
    record_event("start 2")
    command = ["ip", "netns", "exec", "nodes", binary_directory / "pagegate", "status"]
    while b"catching up" not in subprocess.run(command, capture_output=True).stdout:
        time.sleep(0.02)
    pause_nodes([0], 15)


def run_pagegate(arguments: str) -> str:
    command = ["nsenter", "--net=/run/netns/nodes", binary_directory / "pagegate", *arguments.split()]
    return subprocess.run(command, capture_output=True, text=True).stdout


def inject_node_fault(index: int, fault: str) -> None:
    """Returns after the fault has lasted for 4 s and has ended."""
    filler = directory / f"cluster/node-{index}/filler"
    rules = {"cut-from-host": ["sport", "dport"], "cut-outbound": ["sport"], "cut-inbound": ["dport"]}.get(fault, [])
    injected_faults = {
        "cut-from-peers": "partition 1m --peers 0,1,2,3",
        "hung-disk": "stall-disk 1m",
        "slow-link": "latency 800ms",
    }
    for rule in rules:
        run_command(f"ip -n router rule add {rule} {7400 + index} blackhole")
    if fault in injected_faults:
        run_pagegate(f"fault --node {index} {injected_faults[fault]}")
    elif fault in ["killed", "paused"]:
        nodes[index].send_signal(signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
    for _ in range(8):
        if fault == "full-disk":
            command = ["dd", "if=/dev/zero", f"of={filler}", "bs=1M", "oflag=append", "conv=notrunc"]
            subprocess.run(command, stderr=subprocess.DEVNULL)
        time.sleep(0.5)
    if fault != "paused":
        lines = run_pagegate("status").splitlines()
        record_event(next(line for line in lines if line.startswith(f"node {index} (")).split("): ")[1][:50])
    for rule in rules:
        run_command(f"ip -n router rule del {rule} {7400 + index} blackhole")
    filler.unlink(missing_ok=True)
    if fault == "killed":
        nodes[index].wait()
        start_node(index)
    nodes[index].send_signal(signal.SIGCONT)
    if fault in injected_faults:
        run_pagegate(f"fault --node {index} clear")
        run_pagegate(f"fault --node {index} latency 25ms")


def inject_faults_during_moves() -> None:
    """Node 3 replaces node 2, so nodes 0 and 1 stay."""
    run_pagegate(f"cluster add-node --node {NODE_IP}:7403@zone-2")
    start_node(3)
    command = ["nsenter", "--net=/run/netns/nodes", binary_directory / "pagegate", "cluster", "remove-node", "--node", "2"]
    atexit.register(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    time.sleep(5)
    for fault in MOVE_FAULTS[scenario].split():
        for index in range(4):
            status = json.loads(run_pagegate("status --json"))
            leader = (status["controller"] or {}).get("id")
            record_event(f"{fault} node {index} (leader {leader}, {len(status['changes'])} moves)")
            inject_node_fault(index, fault)
            time.sleep(2)
            for member in [0, 1]:
                run_pagegate(f"cluster wait-ready --node {member}")
    record_event("end")


def fill_cache_disk() -> None:
    # The pages that are there keep their blocks, so remove them too.
    children = subprocess.run(["pgrep", "--parent", str(bench.pid)], capture_output=True, text=True).stdout
    for path in Path(f"/proc/{int(children)}/fd").iterdir():
        if os.readlink(path).startswith(f"{directory}/cache/") and os.readlink(path).endswith("(deleted)"):
            os.truncate(path, 0)
    subprocess.run(["fallocate", "--length", "8G", directory / "cache/filler"], stderr=subprocess.DEVNULL)
    hide_cache_disk()


def fail_cache_disk() -> None:
    descriptor = os.open(directory / "cache", os.O_RDONLY)
    hide_cache_disk()
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))


def hide_cache_disk() -> None:
    """Gives the verification a working directory. The load's host keeps its open files."""
    shutil.copytree(directory / "cache", directory / "spare", ignore=shutil.ignore_patterns("filler"))
    run_command(f"mount --bind {directory}/spare {directory}/cache")
    record_event(scenario)


def sample_link(samples: dict[int, int], pid: int) -> None:
    """Records the bytes that the nodes have sent to the host, at each tenth of a second."""
    counters = Path(f"/proc/{pid}/net/dev").open("rb", buffering=0)
    while True:
        counters.seek(0)
        line = next(line for line in counters.read().splitlines() if b"eth0" in line)
        samples[int(time.time() * 10)] = int(line.split()[9])
        time.sleep(0.05)


COLD_ROOMS = (
    "--actors 600 --max-size-mib 4 --rate-scale 0.025 "
    "--host-option page_cache_mib=64 --host-option local_file_limit_mib=1024"
)
MOVE_FAULTS = {
    "move-processes": "killed paused cut-from-peers",
    "move-links": "cut-from-host cut-inbound cut-outbound",
    "move-disks": "slow-link hung-disk full-disk",
}
SCENARIOS = {
    "partitions": ("peak", "--actors 200 --max-size-mib 1 --rate-scale 0.02", 76, repeat_partitions),
    "pauses": ("peak", "--hosts 10 --actors 20 --max-size-mib 1 --rate-scale 0.02", 38, repeat_pauses),
    "second-member": ("peak", "--actors 500 --max-size-mib 2 --rate-scale 0.3", 45, fail_second_member),
    **dict.fromkeys(MOVE_FAULTS, ("peak", "--actors 700 --max-size-mib 1 --rate-scale 0.03", 150, inject_faults_during_moves)),
    "stall": ("cold-scans", COLD_ROOMS, 40, lambda: pause_nodes([0, 1, 2], 5)),
    "mass-open": ("cold-scans", COLD_ROOMS, 40, lambda: record_event("move")),
    "full-cache": ("cold-scans", COLD_ROOMS, 40, fill_cache_disk),
    "failed-cache": ("cold-scans", COLD_ROOMS, 40, fail_cache_disk),
}
workload_name, arguments, duration_s, inject_fault = SCENARIOS[scenario]

assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "this script needs root"
run_command("mount --make-rprivate /")
directory = Path(tempfile.mkdtemp())
run_command(f"mount -t tmpfs tmpfs {directory}")
create_network()
(directory / "cache").mkdir()
run_command(f"mkfs.ext4 -q -m 0 {directory}/cache.img 4G")
run_command(f"mount -o loop {directory}/cache.img {directory}/cache")
workload = directory / f"{workload_name}.toml"
workload.write_text((WORKLOADS / f"{workload_name}.toml").read_text() + (MOVE_EVENT if scenario == "mass-open" else ""))
locations = " ".join(f"--node {NODE_IP}:{7400 + index}@zone-{index}" for index in range(3))
run_command(f"{binary_directory}/pagegate cluster init --output-dir {directory}/cluster --latency 25ms "
            f"--fault-injection {locations}")
first_config = directory / "cluster/node-0.toml"
first_config.write_text(f'metrics_listen = "{METRICS_ADDRESS}"\n' + first_config.read_text())
if scenario in MOVE_FAULTS:
    for index in range(4):
        (directory / f"cluster/node-{index}").mkdir()
        run_command(f"mount -t tmpfs -o size=2500m tmpfs {directory}/cluster/node-{index}")
    for config in directory.glob("cluster/node-*.toml"):
        config.write_text(config.read_text() + "\n[storage]\nrepair_mib_per_s = 1\n")
os.environ["PAGEGATE_CLUSTER"] = f"{directory}/cluster/cluster.toml"
try:
    for index in range(3):
        start_node(index)
    if (directory / "cluster/cluster.uncreated").exists():  # Earlier releases lack the command.
        run_command(f"ip netns exec host {binary_directory}/pagegate cluster create")
    run_command(f"ip netns exec host {binary_directory}/pagegate cluster wait-ready")
    link_bytes: dict[int, int] = {}
    threading.Thread(target=sample_link, args=(link_bytes, nodes[0].pid), daemon=True).start()
    # nsenter, unlike `ip netns exec`, shares this process's mounts.
    command = (
        f"nsenter --net=/run/netns/host {binary_directory}/pagegate-bench run {workload} --json --keep-databases "
        f"--cluster {directory}/cluster/cluster.toml --data-dir {directory}/cache "
        f"--warmup {WARMUP_S}s --duration {duration_s}s {arguments}"
    )
    with (directory / "report.json").open("w") as output:
        bench = subprocess.Popen(command.split() + extra_arguments, stdout=output, stderr=subprocess.PIPE, text=True)
    for line in bench.stderr or []:
        if line == "running\n":
            run_command("tc -n router qdisc add dev to-host root tbf rate 500mbit burst 256k latency 50ms")
            start_timer(WARMUP_S + FAULT_START_S, inject_fault)
            # A host that has fallen behind would otherwise take many minutes to end.
            start_timer(WARMUP_S + duration_s + 1, lambda: run_command("tc -n router qdisc del dev to-host root"))
        elif "damaged" not in line:
            print(line, end="", file=sys.stderr)
    bench.wait()
    report = json.loads((directory / "report.json").read_text())
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    run_command(f"umount --lazy {directory}")
    directory.rmdir()

print("second offered durable p50_ms p99_ms max_ms link_mib incomplete")
for entry in report["timeline"]:
    start = report["start_unix_s"] + entry["second"]
    first, last = (link_bytes[max(key for key in link_bytes if key <= it * 10)] for it in (start, start + 1))
    names = [f"{name} at {when - report['start_unix_s']:.2f}" for when, name in events if start <= when < start + 1]
    keys = ["second", "offered", "durable", "ticket_p50_ms", "ticket_p99_ms", "ticket_max_ms"]
    values = [*(entry[key] for key in keys), (last - first) / 2**20, entry["incomplete_replicas"]]
    print(*(f"{value:6.0f}" for value in values), *names)
print({key: report[key] for key in ["failed_count", "verified", "host_peak_rss_mib", "steal_percent"]})
