#!/bin/bash
# The node's PATH has project/env/bin, and `project` is writable. A kernel makes an env/pyvenv.cfg that names a private Python of the node's
# account, and the next kernel reads its `lib`. CONTROL=1: the file has another name.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir -p "$W/project/env/bin" "$D"/private/{bin,lib}; touch "$D/private/bin/python3"; echo confidential >"$D/private/lib/notes"
chown -R "$ACCOUNT" "$W/project" "$D/private"; chmod 700 "$D/private"
found; PATH=$PATH:$W/project/env/bin NODE_SETTING="writable = [\"$W/project\"]" node n1 a; user a eve; ready eve
run() { as eve run --tasks 1 --software none --reduce concat -o "$@" >>log 2>&1 || fail "$(cat log)"; }
[ "$CONTROL" = 1 ] && name=other || name=pyvenv.cfg
run made -- sh -c 'echo "home = $1/bin" >"$0"; echo' "$W/project/env/$name" "$D/private"
run read -- sh -c 'cat "$0"/lib/notes; echo' "$D/private"
grep -q confidential read && defect "a kernel has had a private Python's library shown to the next one"
holds
