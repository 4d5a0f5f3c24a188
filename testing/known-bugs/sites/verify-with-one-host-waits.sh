#!/bin/bash
# The consortium has one host with a node. A job under --verify waits for a second, where it could be refused.
# CONTROL=1: there is no --verify.
. "$(dirname "$(readlink -f "$0")")/../security/lib.sh"
found; node n1 a; user a ada; ready ada
verify=(--verify all); [ "$CONTROL" = 0 ] || verify=()
LIMIT=20 as ada run --id night "${verify[@]}" --tasks 2 --reduce concat -o rows -- echo row 2>said
case $? in
124) defect "after 20 s: $(as ada status night 2>&1 | tail -1)" ;;
0) holds ;;
*) grep -q host said || fail "$(cat said)"; holds ;;
esac
