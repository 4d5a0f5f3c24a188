#!/bin/bash
export PATH=$PWD/target/release:$PATH
one() { env $2 timeout 70 gridspan bench workloads/trial-$1.toml --thin 20 --gateways 3 --seed 1 >/tmp/o 2>&1
 echo "$1 $2 rc $? save $(grep 'final reduce and the save' /tmp/o | awk '{print $7}') | $(tail -1 /tmp/o | cut -c1-60) | $(grep -E '^[0-9]+ chunks' /tmp/o | cut -d, -f1) | $(grep -E '^ [0-9]+ (replicas|stores)' /tmp/o | awk '{print $2,$3,$6,$7}' | xargs)"; }
for kind in narrow wide; do for way in UNSPREAD=1 SPREAD=1 MAKINGS=1; do one $kind $way; done; done
