#!/bin/bash
# A colleague's process has her world-writable table open for appending while a job adds a row to it. `mpirun` can neither
# lease her file nor see her process, as with one on another machine. It replaces the file, and her later rows are lost.
# CONTROL=1: the file and the process are the user's own.
HOSTS=1
. "$(dirname "$0")/lib.sh"
echo first >table; chmod 666 table
colleague=
control || { chown 65534 table && colleague="setpriv --reuid=65534 --regid=65534 --clear-groups"; } || broken "it needs root"
$colleague timeout 90 sh -c "until [ -e '$TOP/go' ]; do sleep 0.1; done; echo hers" >>table & writer=$!
user "$ORDINARY gridspan mpirun -n 1 sh -c 'echo job >>table'" >"$TOP/said" 2>&1; code=$?
touch "$TOP/go"; wait $writer || broken "the writer failed"
grep -q job table* || broken "exit $code: $(cat "$TOP/said")"
grep -q hers table* && holds
defect "exit $code, and the row that the other process then wrote is in no file. The table has: $(xargs <table)"
