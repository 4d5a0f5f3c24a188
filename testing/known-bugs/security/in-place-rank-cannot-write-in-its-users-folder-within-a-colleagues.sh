#!/bin/bash
# Ada keeps `results`, in which she and the nodes may write, and has made `results/eve` there for Eve. Eve and the nodes may both write
# in that. Eve runs `--in-place` at the top of the project. CONTROL=1: `results` is Eve's too.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
[ "$(id -u)" = 0 ] || fail "it needs several accounts"
nodes=$(id -g "$ACCOUNT"); install -d -m 775 -g 4000 project
install -d -m 775 -o "$([ "$CONTROL" = 1 ] && echo 4002 || echo 4001)" -g "$nodes" project/results; install -d -m 775 -o 4002 -g "$nodes" project/results/eve
found; node n1 a; user a eve; ready eve; chown -R 4002 users/eve
eve() { setpriv --reuid 4002 --regid 4002 --groups 4000 env GRIDSPAN_SITE=a GRIDSPAN_HOME="$W/users/eve" timeout 60 "$@"; }
cd project
eve touch results/eve/hers && "${SWITCH[@]}" touch results/eve/theirs || fail "it is not open to both"
eve gridspan mpirun --in-place -n 1 sh -c 'echo ran; echo image >results/eve/image' >"$W/log" 2>&1 </dev/null
grep -qx ran "$W/log" || fail "$(cat "$W/log")"
[ -s results/eve/image ] || defect "a rank cannot write in its user's own folder: $(grep -m1 image "$W/log")"
holds
