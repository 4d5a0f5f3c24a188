#!/bin/bash
# B16, M20. A program loads the hooks in $SOLVER_HOOK_PATH, a folder of the user's. Under --no-shared-folder its ranks find
# none, and the job is not refused. CONTROL=1: the job has a shared folder.
. "$(dirname "$0")/lib.sh"
mkdir "$TOP/hooks" && echo 'gain=8' >"$TOP/hooks/gain.sh" || broken "no folder"
cat >solver.sh <<'S'
gain=1
for hook in "$SOLVER_HOOK_PATH"/*.sh; do [ -e "$hook" ] && . "$hook"; done
echo $((gain * 5))
S
export SOLVER_HOOK_PATH=$TOP/hooks
right=$($STOCK -n 1 sh solver.sh </dev/null) || broken "the stock launcher failed"
option=--no-shared-folder; control && option=
answer=$(user "SOLVER_HOOK_PATH=$SOLVER_HOOK_PATH gridspan mpirun $option -n 1 sh solver.sh 2>'$TOP/said'"); code=$?
[ $code != 0 ] && ! control && grep -q SOLVER_HOOK_PATH "$TOP/said" && holds
[ $code = 0 ] || broken "exit $code: $(cat "$TOP/said")"
[ "$answer" = "$right" ] && holds
defect "exit 0 with $answer, where the stock launcher gives $right"
