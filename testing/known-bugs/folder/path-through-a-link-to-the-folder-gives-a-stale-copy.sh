#!/bin/bash
# The job refines a mesh in its folder, and then reads it by a path through a link to that folder, which is not the shell's $PWD.
# CONTROL=1: the user goes by the folder's own path.
. "$(dirname "$(readlink -f "$0")")/lib"
EXTRA=$(mktemp -d "${WORK_PARENT:-$HOME}/gridspan-case.XXXXXX") && ln -s "$DIR" "$EXTRA/project" || broken "the link"
printf '#!/bin/bash\necho fine >mesh.txt\ncat "$1"\n' >solver && chmod +x solver
echo coarse >mesh.txt
control && place=$DIR || place=$EXTRA/project
got=$(user "$MPIRUN -n 1 ./solver '$place/mesh.txt'" 2>"$TOP/err") || defect "the job fails: $(cat "$TOP/err")"
[ "$got" = fine ] && holds
defect "exit 0, and the rank read the $got mesh after it had written the fine one"
