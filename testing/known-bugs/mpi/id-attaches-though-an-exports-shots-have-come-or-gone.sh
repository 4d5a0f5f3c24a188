#!/bin/bash
# Ranks read every shot in a folder of their site's export, outside the working folder. A shot is added, or one that they have
# read is removed. The same `mpirun --id` must then be refused, and gives the old answer.
# CONTROL=1: the shots are in the working folder.
. "$(dirname "$0")/lib.sh"
bad=
for change in added removed; do
    shots=../$change; control && shots=$change
    mkdir $shots; echo 1 >$shots/a; echo 2 >$shots/b
    job="gridspan mpirun --id $change -n 1 sh -c 'cat $shots/*'"
    [ "$(user "$job")" = "$(cat $shots/*)" ] || broken "the job failed"
    if [ $change = added ]; then echo 3 >$shots/c; else rm $shots/a; fi
    answer=$(user "$job") && [ "$answer" != "$(cat $shots/*)" ] && bad+=" $change"
done
[ -z "$bad" ] && holds
defect "exit 0 with the old answer, after a shot was:$bad"
