#!/bin/sh
# Compares commit policies. Run it from the repository's root.
#   compare.sh build              makes a lab whose policy is set by the environment (see switches.patch)
#   compare.sh pair POLICY...     for each, such as INLINE=0: lone and saturated calls, and lone swaps
#   compare.sh main POLICY...     for each: eight seconds of main.toml
set -eu
lab=${LAB:-target/release/vatkeep-lab-switches}
pick() { tail -n 1 | grep -oE "\"($1)\":[0-9]+(\.[0-9]{1,2})?" | cut -d: -f2 | tr '\n' ' '; }
what=$1
shift
case $what in
build)
    git apply journal/alternatives/commit/switches.patch
    trap 'git apply -R journal/alternatives/commit/switches.patch' EXIT
    cargo build --quiet --release -p vatkeep-lab
    cp target/release/vatkeep-lab "$lab"
    ;;
pair)
    for policy; do
        echo "$policy:" \
            "$(env $policy $lab bench commit --seconds 2 --lone 500 --power-losses 0 --json |
                pick 'lone_p50_ms|idle_ratio|calls_per_s|cranks_per_sync|slow_disk_ratio')" \
            "| $(env $policy $lab bench settle --seconds 1 --overload-s 0 --accounts 10000 --json |
                pick 'lone_p50_ms|floor_ratio')"
    done
    ;;
main)
    sed 's/load_s = 20/load_s = 8/; s/\[20, 8334\]/[8, 8334]/' workloads/main.toml >"$lab.toml"
    for policy; do
        echo "$policy: $(env $policy $lab drill "$lab.toml" --json 2>/dev/null |
            pick 'bystander_p50_ms|bystander_p99_ms|bystander_p999_ms|kernel_cpu_s|sync_p99_ms')"
    done
    ;;
esac
