#!/bin/bash
# A program removes its last restart file and writes restart.N.bin, under the guide's 'restart.{step}'. That took checkpoints.
# Such a name is now taken for a draft, and the job has none.
# CONTROL=1: the pattern has the suffix.
. "$(dirname "$0")/lib.sh"
pattern='restart.{step}'; control && pattern+=.bin
echo 'for i in 1 2 3 4 5; do rm -f restart.*; echo $i >restart.$i.bin; sleep 1; done' >solve.sh
user "gridspan mpirun --id j -n 1 --checkpoint-on '$pattern' sh solve.sh" || broken "the job failed"
has_checkpoint j 1 && holds
defect "five restart files were written, and no checkpoint was taken"
