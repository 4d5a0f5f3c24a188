#!/bin/bash
export PATH=$PWD/target/release:$PATH
one() { rm -rf /tmp/l; env $2 timeout 70 gridspan bench workloads/trial-$1.toml --thin 20 --gateways 3 --logs /tmp/l >/tmp/o 2>&1
 echo "$1 $2 rc $? $(grep -h 'final reduce and the save' /tmp/o | tr -s ' ' | cut -d' ' -f8,9) | $(grep -hi 'makespan\|saved after' /tmp/o | tr -s ' ' | head -2 | cut -c1-90| xargs) | $(grep -hE '^ [0-9]+ (replicas|stores)' /tmp/o | tr -s ' ' | cut -d' ' -f3,7,8 | xargs)"; }
one narrow UNSPREAD=1; one narrow A=1; one narrow MAKINGS=1; one wide UNSPREAD=1; one wide A=1; one wide MAKINGS=1
