#!/bin/bash
# A rank keeps fewer than 50,000 files in $GRIDSPAN_CHECKPOINT: 26,000, each in a folder, or 45,000 with paths of 176 bytes.
# Folders now count as files, and the layout repeats every name in a message that may have 16 MiB. There is no fault.
# CONTROL=1: a tenth as many.
[ -n "${APART:-}" ] || APART=1 exec unshare --mount "$0"
mount -t tmpfs -o size=1500m scratch /mnt || exit 2
TMPDIR=/mnt . "$(dirname "$0")/lib/lab.sh"
cat >many.py <<'P'
import ctypes, os, sys, time
os.chdir(os.environ["GRIDSPAN_CHECKPOINT"]); way, part = sys.argv[1], int(sys.argv[2])
for i in range((26000 if way == "folders" else 45000) // part):
    folder = f"d{i}" if way == "folders" else "x" * 170
    os.makedirs(folder, exist_ok=True); open(f"{folder}/{i}", "w").close()
ctypes.CDLL(None).gridspan_checkpoint(); time.sleep(10)
P
part=1; is_control && part=10
bad=
for way in folders names; do
    LIMIT=60 user "gridspan mpirun --mpi mpich --id $way -n 1 --sites b --max-restarts 1 /usr/bin/python3 many.py $way $part" 2>"$TOP/err" &&
        has_checkpoint $way 1 || bad+="$way: $(tail -1 "$TOP/err"); "
done
[ -z "$bad" ] && holds
defect "$bad"
