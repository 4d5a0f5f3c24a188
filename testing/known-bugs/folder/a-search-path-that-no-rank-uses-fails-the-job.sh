#!/bin/bash
# B16. A variable names a folder of the user's own programs. A job with --no-shared-folder that never looks there fails.
# CONTROL=1: there is no such variable.
. "$(dirname "$0")/lib"
EXTRA=$(mktemp -d "${WORK_PARENT:-$HOME}/gridspan-case.XXXXXX"); mkdir -p "$EXTRA/hooks" "$EXTRA/bin"; echo : >"$EXTRA/hooks/a.bash"
variable="TOOL_PLUGIN_PATH=$EXTRA/hooks"; control && variable=
said=$(user "$variable $MPIRUN --no-shared-folder -n 1 echo ok" 2>&1); code=$?
[ $code = 0 ] && grep -qx ok <<<"$said" && holds
defect "exit $code: $said"
