#!/bin/bash
# A job makes a folder for 17,000 outputs, and looks up each name, as making them would too. That uses up the list of missed names, so
# its next miss counts as a listing of the working folder, and the same `mpirun --id` is refused once any file has come there.
# CONTROL=1: there are 15,000.
. "$(dirname "$0")/lib.sh"
shots=17000; control && shots=15000
echo "mkdir out; (cd out; seq $shots | xargs ls 2>/dev/null); [ -e stop ] || echo image" >solve.sh
job="gridspan mpirun --id j -n 1 --sites a sh solve.sh"
[ "$(user "$job")" = image ] || broken "the job failed"
touch plot.png
said=$(user "$job" 2>&1) && holds
defect "${said//$DIR\//}"
