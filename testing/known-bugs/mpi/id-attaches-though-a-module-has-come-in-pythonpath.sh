#!/bin/bash
# A rank imports its tuning if there is such a module. The user then adds one to her own folder in PYTHONPATH, which is served to
# the ranks. The same `mpirun --id` must be refused, but listings outside the working folder and the shares are not compared.
# CONTROL=1: that folder is in the working folder.
. "$(dirname "$0")/lib.sh"
modules=$(dirname "$DIR")/modules; control && modules=$DIR/modules
mkdir "$modules"; echo >"$modules/grid.py"
printf 'try:\n    import tuning\n    print("tuned")\nexcept ImportError:\n    print("plain")\n' >solve.py
job="PYTHONPATH=$modules gridspan mpirun --id j --mpi mpich -n 1 --sites b /usr/bin/python3 solve.py"
[ "$(user "$job")" = plain ] || broken "the job failed"
echo >"$modules/tuning.py"
answer=$(user "$job") && [ "$answer" != tuned ] || holds
defect "exit 0 with the old answer, though the module that the rank looked for is there now"
