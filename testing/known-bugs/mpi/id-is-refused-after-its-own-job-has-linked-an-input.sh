#!/bin/bash
# A model has two names. The job reads it by one, and links the other into its run folder. That moves the model's stamp, and the same
# `mpirun --id` is refused at once, though nobody else has touched anything.
# CONTROL=1: the job copies it.
. "$(dirname "$0")/lib.sh"
echo 1500 >model.v3; ln model.v3 model
put=ln; control && put=cp
echo "cat model; mkdir run; $put model.v3 run" >solve.sh
job="gridspan mpirun --id j -n 1 sh solve.sh"
[ "$(user "$job")" = 1500 ] || broken "the job failed"
said=$(user "$job" 2>&1) && holds
defect "${said//$DIR\//}"
