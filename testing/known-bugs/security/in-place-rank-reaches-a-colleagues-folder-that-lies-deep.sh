#!/bin/bash
# All may write in `project`'s group. Ada's folder there is closed to them, and open to the nodes' account. Eve, who cannot enter it,
# runs `--in-place` in `project`, which holds 20,000 other files nearer to its top. CONTROL=1: it holds 200.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
[ "$(id -u)" = 0 ] || fail "it needs several accounts"
nodes=$(id -g "$ACCOUNT"); install -d -m 775 -g 4000 project project/people; install -d -m 770 -o 4001 -g "$nodes" project/people/ada
image=$W/project/people/ada/image; echo confidential >"$image"; chown "4001:$nodes" "$image"; chmod 660 "$image"
(cd project && seq -f shot-%g "$([ "$CONTROL" = 1 ] && echo 200 || echo 20000)" | xargs touch)
found; node n1 a; user a eve; ready eve; chown -R 4002 users/eve
eve() { setpriv --reuid 4002 --regid 4002 --groups 4000 env GRIDSPAN_SITE=a GRIDSPAN_HOME="$W/users/eve" timeout 60 "$@"; }
eve cat "$image" 2>/dev/null && fail "it is not closed to her"
cd project
eve gridspan mpirun --in-place -n 1 sh -c 'file=$(cat); cat $file; echo spoilt >$file; echo ran' <<<"$image" >"$W/read" 2>&1
grep -q confidential "$W/read" && defect "a rank has read a colleague's private file, which now holds: $(cat "$image")"
grep -qx ran "$W/read" || fail "$(cat "$W/read")"
holds
