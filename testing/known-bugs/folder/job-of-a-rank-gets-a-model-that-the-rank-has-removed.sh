#!/bin/bash
# J1. A rank moves the last iteration's model aside, fails to make the next, and submits a job with --broadcast of that name. Outside a rank
# that is refused, since there is no such file. Here the job gets the model from the user's disk, and all exits with 0.
# CONTROL=1: the user moves the model before `mpirun`.
. "$(dirname "$0")/lib"
printf 'old\0' >model.bin
control && mv model.bin previous.bin
cat >rank <<'END'
#!/bin/bash
[ ! -e model.bin ] || mv model.bin previous.bin || exit 9
gridspan run --tasks 1 --broadcast model=model.bin --reduce concat --output job.out -- cat {model}
echo $? >code.out
END
chmod +x rank
user "$MPIRUN -n 1 --sites a ./rank" >"$TOP/log" 2>&1 || broken "$(cat "$TOP/log")"
[ "$(cat code.out)" = 2 ] && holds
[ "$(cat code.out)" = 0 ] || broken "$(cat "$TOP/log")"
defect "the rank has no model.bin, and its job exits 0 with the model '$(tr -d '\0' <job.out)'"
