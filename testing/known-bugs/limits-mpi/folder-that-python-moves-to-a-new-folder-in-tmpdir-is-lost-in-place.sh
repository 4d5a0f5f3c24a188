#!/bin/bash
# Under --in-place a rank has shutil.move put the shots in $TMPDIR/run/shots, which makes `run` too, and fails. They must be kept.
# CONTROL=1: it makes `run` first.
. "$(dirname "$0")/lib.sh"
mkdir shots && echo traces >shots/1.sgy || broken "no shots"
cat >stage.py <<S
import os, shutil
$(control && echo 'os.mkdir(os.environ["TMPDIR"] + "/run")')
shutil.move("shots", os.environ["TMPDIR"] + "/run/shots")
raise SystemExit(3)
S
said=$(user "gridspan mpirun --in-place -n 1 --sites a /usr/bin/python3 stage.py" 2>&1); code=$?
[ $code = 3 ] || broken "exit $code: $said"
grep -rqx traces . && holds
defect "the job has failed, the shots are nowhere, and nothing says so"
