#!/bin/bash
# Traced runs with switches. Run it from the repository's root.
#   compare.sh build                   applies trace.patch, and builds the lab with it
#   compare.sh main SWITCH=VALUE...    main.toml
#   compare.sh lone SWITCH=VALUE...    a lone swap, its probe, and their ratio, for each switch
#   compare.sh bench ARGS...           any benchmark, and the trace of k0 from FROM to TO seconds
set -u
lab=target/release/vatkeep-lab here=$(dirname "$0") what=$1
shift
export TRACE=/dev/shm/vatkeep-trace
rm -rf $TRACE && mkdir $TRACE
case $what in
build) patch -p1 <"$here/trace.patch" && cargo build --quiet --release -p vatkeep-lab ;;
main)
    env "$@" scripts/profile-drill workloads/main.toml | grep -E '^(k0 k|drill p|p.. ms w|. stalls)|bystanders  p|CPU,'
    "$here/report.py" $TRACE 0 20 k0 k1
    ;;
lone)
    unset TRACE
    for switches; do
        echo "$switches:" $(env $switches $lab bench settle --seconds 0.3 --accounts 30000 --overload-s 0 2>&1 |
            awk '/^(lone|probe|floor)/ { print $2 }')
    done
    ;;
bench)
    $lab bench "$@" 2>&1 | grep -vE '^([0-9]+ due|disk_)' | awk '/:/ { print; next } { printf "%s=%s ", $1, $2 }'
    echo
    Z=1 "$here/report.py" $TRACE "${FROM:-0}" "${TO:-10}" k0
    ;;
esac
