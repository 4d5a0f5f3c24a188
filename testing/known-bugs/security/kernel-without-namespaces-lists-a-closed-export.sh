#!/bin/bash
# On a node without namespaces, a barred user's kernel lists a closed export that lies within an open one. CONTROL=1: it has namespaces.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
private=$W/export/private; mkdir -p "$private/lines"; echo 'users = ["ada"]' >"$private/gridspan-export.toml"; touch "$private/lines/confidential"
found "$W/export" "$private"; [ "$CONTROL" = 1 ] || NODE_SETTING='namespaces = false'
node n1 a --export "$W/export" --export "$private"; user a eve; ready eve
as eve run --tasks 1 --reduce concat -o names -- sh -c 'find "$0"; echo' "$W/export" >log 2>&1 || fail "$(cat log)"
grep -q confidential names && defect "a barred user has listed the files of a closed export"
holds
