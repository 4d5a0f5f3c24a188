#!/bin/bash
# Site b's gateway keeps its cache on the shared `scratch`, as the guide has it, and the nodes list that disk as `writable`. After Ada's job
# on a survey that only she may read, Eve's kernel finds its chunks there. CONTROL=1: the cache is on another disk.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir scratch other; chown "$ACCOUNT" scratch other; [ "$CONTROL" = 1 ] && disk=other || disk=scratch
echo 'users = ["ada"]' >export/gridspan-export.toml; printf 'confidential%08180d' 1 2 3 4 >export/survey
found; { operator gridspan down --folder b && operator gridspan up --folder b --cache "$W/$disk/gridspan-cache"; } >/dev/null || fail cache
NODE_SETTING="writable = [\"$W/scratch\"]" node n1 b; user a ada; user a eve; ready eve
as ada run --input "$W/export/survey" --split bytes:8192 --reduce concat -o adas -- cat >log 2>&1 || fail "$(cat log)"
sleep 2; grep -rq confidential "$disk" || fail "nothing is cached"
as eve run --tasks 1 --reduce concat -o read -- sh -c 'cat "$0"/gridspan-cache/objects/*; echo' "$W/scratch" >log 2>&1 || fail "$(cat log)"
grep -q confidential read && defect "a barred user's kernel has read a closed survey in the gateway's cache"
holds
