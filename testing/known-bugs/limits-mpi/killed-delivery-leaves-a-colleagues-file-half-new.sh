#!/bin/bash
# A rank rewrites a colleague's volume, and `mpirun` is killed as the first new byte shows in it. `gridspan wait` must then finish the
# delivery, with no conflict and no file that is half old and half new.
# CONTROL=1: the volume is the user's own.
. "$(dirname "$0")/lib.sh"
head -c 100M /dev/zero | tr '\0' o >volume && chmod 666 volume && { control || chown 1234 volume; } || broken "no volume"
echo 'head -c 100M /dev/zero | tr "\0" n >volume' >solver.sh
cat >"$TOP/watch.py" <<'S'
import subprocess, sys
command = subprocess.Popen(sys.argv[1:])
while command.poll() is None:
    try:
        with open("volume", "rb", 0) as volume:
            if volume.read(1) == b"n": command.kill()
    except FileNotFoundError: pass
    try: command.wait(0.001)
    except subprocess.TimeoutExpired: pass
S
user "/usr/bin/python3 '$TOP/watch.py' $ORDINARY gridspan mpirun --id j -n 1 --sites a sh solver.sh" || broken "the job did not end"
user "$ORDINARY gridspan wait j 2>'$TOP/said'"; code=$?
for file in volume*; do
    [ "$(head -c 1 "$file")$(tail -c 1 "$file")" = no ] && defect "wait exits with $code, and the colleague's file is now $file, half new and half old: $(tail -1 "$TOP/said")"
done
[ $code = 0 -a "$(tail -c 1 volume)" = n ] && holds
defect "wait exits with $code: $(tail -2 "$TOP/said" | xargs -d '\n')"
