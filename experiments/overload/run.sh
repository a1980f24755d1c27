#!/bin/bash
# Overloads the owners, the coordinators and the analysts of one cluster in turn, by confining each
# to a few of 32 cores. Prints the goodput of each 10 s, and the standard class's latencies in ms.
#
# Usage: run.sh MEASURED_VFQ REPORTING_VFQ [RATES]
set -euo pipefail
vfq=$(realpath "$1") reporting_vfq=$(realpath "$2") rates=${3:-300,1000,1000,300}
directory=$(mktemp -d)
cd "$directory"
trap '"$vfq" cluster down --dir net >/dev/null; rm -r "$directory"' EXIT
export TOKIO_WORKER_THREADS=2

"$vfq" cluster create --dir net --{registry,coordinator,owner}-hosts=127.0.0.1 --owners 2000 --rows 10000..20000 \
    --owners-per-process 125 --coordinators 14 --registry-nodes 3 --analysts 400 --catalog basic --no-audit \
    --update-rate 35 --offline 0.015 --wan --seed 62001 >/dev/null
sed -i '1i shard_count = 1' net/coordinator-*.toml
taskset -c 0-15 "$vfq" cluster up --dir net --host 127.0.0.1 >/dev/null 2>&1

set_role_cores() {
    "$vfq" cluster status --dir net | awk -v role="$1" '$2 == role { print $3 }' |
        xargs -n 1 taskset -apc "$2" >/dev/null 2>&1 || true # A thread may end meanwhile.
}

# The arguments are a name, the cores of the owners and of the coordinators, and those of each generator.
run_scenario() {
    set_role_cores owner "$2"
    set_role_cores coordinator "$3"
    local name=$1 generator_cores=("${@:4}") start_time=$(($(date +%s) + 7))
    for index in "${!generator_cores[@]}"; do
        timeout 75 taskset -c "${generator_cores[index]}" "$vfq" bench --dir net --seed 62001 --classes standard,heavy \
            --standing-only --checks 0 --rate "$rates" --seconds 10 --start-at "$start_time" \
            --shards "${#generator_cores[@]}" --shard "$index" --record "$name-$index.rec" &
    done
    wait
    if [[ $(find . -name "$name-*.rec" | wc -l) != "${#generator_cores[@]}" ]]; then
        echo "$name: a generator did not finish within 75 s"
        return
    fi
    "$reporting_vfq" bench --dir net --interval 10 --format json --merge "$name"-*.rec | python3 -c '
import json, sys
for interval in json.load(sys.stdin)["timeline"]:
    total, standard = interval["total"], interval["classes"]["standard"]
    figures = {"goodput": total["verified_per_second"], "p50": standard["verified_p50_ms"],
               "p99": standard["verified_p99_ms"], "errors": total["sent"] - total["verified"],
               "error_p99": total["error_p99_ms"]}
    print(sys.argv[1], *(f"{name}={value:.0f}" for name, value in figures.items()))' "$name"
}

set_role_cores registry 6-15
run_scenario owners 0-5 8-19 20,21 22,23 24,25 26,27 28,29 30,31
run_scenario coordinators 0-15 16-18 20,21 22,23 24,25 26,27 28,29 30,31
run_scenario analysts 0-15 16-27 29 29 29 29 30 30 30 30 31 31 31 31
