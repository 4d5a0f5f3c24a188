#!/bin/bash
# Every link falls to 1 Mb/s in mid-reduce, and the replicas have no leader for over ten seconds. This runs the test
# `links_choked_in_mid_reduce_cost_only_time` four times. On a busy machine about one run in four shows it. It has no control.
root=$(dirname "$(readlink -f "$0")")/../../..
program=$(ls -t "$root"/target/release/deps/ranks-* | grep -E 'ranks-[0-9a-f]+$' | head -n 1)
cd "$root/testing/system" || exit 2
for _ in 1 2 3 4; do
    said=$("$program" --ignored --exact phases::links_choked_in_mid_reduce_cost_only_time 2>&1)
    grep -q '1 passed' <<<"$said" && continue
    grep -q 'for want of a majority' <<<"$said" && echo "DEFECT: no scheduler answers while the links are choked" && exit 1
    echo "$said"
    exit 2
done
echo holds
