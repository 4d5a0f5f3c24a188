#!/bin/bash
# The export may be computed on only at site a. A rank at a submits an ordinary job that broadcasts a model from it, and names no
# sites. The model is copied to the replicas, and kernels read it at b and c. CONTROL=1: the user submits the same job.
. "$(dirname "$0")/lib"
echo 'sites = ["a"]' >../gridspan-export.toml; echo confidential >../model
cat >submit <<END
#!/bin/bash
gridspan run --tasks 24 --broadcast model=${DIR%/*}/model --reduce concat --output where -- sh -c 'sleep .5; echo \$GRIDSPAN_SITE \$(cat {model})'
END
chmod +x submit
control && command=./submit || command="$MPIRUN -n 1 ./submit"
user "$command" >"$TOP/log" 2>&1 || broken "$(cat "$TOP/log")"
sites=$(grep confidential where | cut -d' ' -f1 | sort -u | xargs)
[ "$sites" = a ] && holds
defect "kernels read the model at the sites $sites"
