#!/bin/bash
# One solver looks for a restart file, writes its own, and removes that at its end. The user then supplies one. Another asks whether
# its flag is there, and writes it anew. The user then removes it. The same `mpirun --id` must be refused, and gives the old answer.
# CONTROL=1: the solvers only look.
. "$(dirname "$0")/lib.sh"
bad=
for change in come gone; do
    mkdir "$DIR/$change" && cd "$DIR/$change" || exit 2
    echo '[ -e restart ] && echo warm || echo cold' >solve.sh
    control || echo 'echo 2 >restart' >>solve.sh
    if [ $change = gone ]; then echo 1 >restart; else control || echo 'rm restart' >>solve.sh; fi
    job="gridspan mpirun --id $change -n 1 sh solve.sh"
    first=$(user "$job") || broken "the job failed"
    if [ $change = gone ]; then rm restart; else echo 1 >restart; fi
    second=$(user "$job") && [ "$second" = "$first" ] && bad+=" $change"
done
[ -z "$bad" ] && holds
defect "exit 0 with the old answer, though the restart file has:$bad"
