#!/bin/bash
# A program writes restart.N.tmp and renames it to restart.N, and the pattern is the guide's 'restart.{step}'. The draft matches
# that too, with no step, so neither its making nor its renaming begins one. The log advises marking the step, which is marked.
# CONTROL=1: the draft is tmp.restart.N.
. "$(dirname "$0")/lib.sh"
draft='restart.$i.tmp'; control && draft='tmp.restart.$i'
echo "for i in 1 2 3 4 5; do echo \$i >$draft; mv $draft restart.\$i; sleep 1; done" >solve.sh
user "gridspan mpirun --id j -n 1 --checkpoint-on 'restart.{step}' sh solve.sh" || broken "the job failed"
has_checkpoint j 1 && holds
defect "five restart files were renamed into place, and no checkpoint was taken"
