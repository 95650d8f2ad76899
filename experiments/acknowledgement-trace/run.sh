#!/bin/bash
# Runs case $1 with the release build of the current directory.
trace=experiments/acknowledgement-trace/trace.py
run_workload() { # WINDOW_SECONDS VARIANTS OPTIONS...
  local log; log=$(mktemp)
  # shellcheck disable=SC2016
  python3 $trace "$1" "$2" sh -c 'exec "$@" >"$0" 2>&1' "$log" target/release/pagegate-bench run workloads/peak.toml \
    --host-cores 16 --time-table --verify-percent 2 --warmup 3s --duration "$(($1 + 1))s" "${@:3}"
  grep -E '^\| \*\*(All|Bare)|rror' "$log" | tr -s ' ' | cut -c1-90
  grep -iE 'steal' "$log" | tr -s ' ' | cut -c1-100 | head -1
}
run_node() { # FIRST_CORE LAST_CORE OPTIONS...
  printf '#!/bin/sh\nexec taskset -c %s-%s %s/target/release/pagegate "$@"\n' "$1" "$2" "$PWD" >"/tmp/node-$1-$2"
  chmod +x "/tmp/node-$1-$2"
  taskset -c 0-23 target/release/examples/measure_node --executable "/tmp/node-$1-$2" --duration-s 4 "${@:3}" |
    sed 's/ of node CPU each, acknowledgement//; s/, longest read//'
}
compare_wals() { # RATE OPTIONS...
  echo "One WAL at $1/s:"
  run_node 24 31 --connections 8 --rate "$1" "${@:2}"
  echo "Four:"
  for core in 24 26 28 30; do
    run_node $core $((core + 1)) --connections 2 --databases 500 --rate $(($1 / 4)) "${@:2}" &
  done
  wait
}
case $1 in
1) run_workload 16 2000,0,1,2 --max-size-mib 1 --latency 25ms ;;
2) run_workload 20 2000,0,1,2 --max-size-mib 5 --latency 25ms ;;
3) run_workload 12 2000,0,1 --max-size-mib 1 --rate-scale 0.1 ;;
4) compare_wals 0 && compare_wals 600000 --data-dir /var/tmp ;;
5) compare_wals 2000000 --data-dir /var/tmp ;;
6) run_workload 16 2000,0,1,2 --max-size-mib 1 --latency 25ms ;;
esac
