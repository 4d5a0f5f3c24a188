#!/bin/bash
# At each iteration a rank updates a model in its folder, and submits a job whose parameter file has the model's path. The kernels
# run at the user's site, and read its disk, which gets what ranks write only at the end. So every iteration uses the first model.
# CONTROL=1: the model itself is broadcast.
. "$(dirname "$0")/lib.sh"
cp "$(command -v gridspan)" "$TOP/installed/"
kernel='-b par=par -- sh -c "head -c 1 \$(cat {par})"'; control && kernel='-b model=model -- head -c 1 {model}'
printf '0\0' >model; echo "$DIR/model" >par
cat >invert.sh <<S
for iteration in 1 2 3; do
    printf "\$iteration\\0" >model
    $TOP/installed/gridspan run --sites a --tasks 1 --reduce concat --output gradient $kernel >&2 && cat gradient || exit 7
done
S
used=$(user "gridspan mpirun -n 1 --sites a bash invert.sh"); code=$?
[ $code = 7 ] || [ "$used" = 123 ] && holds
[ $code = 0 ] || broken "exit $code"
defect "exit 0, and the iterations used the models $used in place of 123"
