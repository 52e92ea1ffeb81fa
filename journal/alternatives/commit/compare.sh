#!/bin/sh
# Compares commit policies. `compare.sh build` makes a lab whose policy is set by the environment;
# `compare.sh NAME=VALUE...` then prints one line of figures for that policy. Run it from the repository's root.
set -eu
lab=target/release/vatkeep-lab-switches
if [ "${1:-}" = build ]; then
    git apply journal/alternatives/commit/switches.patch
    trap 'git apply -R journal/alternatives/commit/switches.patch' EXIT
    cargo build --quiet --release -p vatkeep-lab
    cp target/release/vatkeep-lab "$lab"
    exit
fi
pick() { tail -n 1 | grep -oE "\"($1)\":[0-9.]+" | tr -d '"' | tr '\n' ' '; }
echo "[$*]" \
    "$(env "$@" $lab bench commit --seconds 2 --lone 500 --power-losses 0 --json |
        pick 'lone_p50_ms|idle_ratio|calls_per_s|cranks_per_sync|slow_disk_ratio')" \
    "| $(env "$@" $lab bench settle --seconds 3 --overload-s 0 --accounts 100000 --json |
        pick 'settlements_per_core_s|settlements_per_s|floor_ratio')" \
    "| $(env "$@" $lab drill workloads/main.toml --json |
        pick 'bystander_p50_ms|bystander_p99_ms|bystander_p999_ms|kernel_cpu_s')"
