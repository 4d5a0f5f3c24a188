#!/bin/bash
# Under --in-place a rank moves the model to $TMPDIR, then all else that os.listdir gives, and fails. All must be kept.
# CONTROL=1: it lists the folder first.
. "$(dirname "$0")/lib.sh"
echo velocities >model; echo shots >survey
cat >"$TOP/installed/stage.py" <<S
import os, shutil
names = os.listdir()
shutil.move("model", os.environ["TMPDIR"])
for name in $(control && echo 'set(names) - {"model"}' || echo 'os.listdir()'):
    shutil.move(name, os.environ["TMPDIR"])
raise SystemExit(3)
S
said=$(user "gridspan mpirun --in-place -n 1 --sites a /usr/bin/python3 $TOP/installed/stage.py" 2>&1); code=$?
[ $code = 3 ] || broken "exit $code: $said"
grep -rqx velocities . && grep -rqx shots . && holds
defect "the model is nowhere, and the folder holds: $(find . -type f)"
