#!/bin/bash
# J1, C15. A rank's job fails on a bad shot. The rank repairs the shot in the job's folder and resumes. `run` would be refused now,
# but `resume` reads the user's disk: with --skip-failed it leaves out a shot that is sound, and a shot that the rank has corrected goes
# in with its old bytes. Here the job is only cancelled, so that all exits with 0. CONTROL=1: the correction is on the disk beforehand.
. "$(dirname "$0")/lib"
printf 'old1\0' >shot1.bin; printf 'old2\0' >shot2.bin
control && printf 'new2\0' >shot2.bin
cat >rank <<'END'
#!/bin/bash
gridspan submit --id inner --input 'shot*.bin' --split file --reduce concat -- sh -c 'sleep 5; cat' && gridspan cancel inner || exit 9
printf 'new2\0' >shot2.bin
cat shot*.bin >seen.out
gridspan resume inner && gridspan wait inner && gridspan fetch inner --output job.out
END
chmod +x rank
user "$MPIRUN -n 1 --sites a ./rank" >"$TOP/log" 2>&1; code=$?
[ -s seen.out ] || broken "$(cat "$TOP/log")"
[ $code = 0 ] || { control && broken "$(cat "$TOP/log")"; tail -2 "$TOP/log"; holds; }
cmp -s seen.out job.out && holds
defect "the rank sees '$(tr '\0' ' ' <seen.out)', and the job that it resumed ran on '$(tr '\0' ' ' <job.out)', with exit 0"
