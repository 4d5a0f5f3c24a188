#!/bin/bash
# The export may go to sites a and b only. A rank that runs at b submits a job with --broadcast of a file in it, unchanged.
# The file is uploaded without its rules, and kernels read it at c. CONTROL=1: the rank runs at a, which has the export.
. "$(dirname "$0")/lib"
echo 'sites = ["a", "b"]' >../gridspan-export.toml
echo licensed >model.bin
cat >rank <<'END'
#!/bin/bash
gridspan run --tasks 36 --broadcast model=model.bin --reduce concat --output job.out -- sh -c 'sleep .4; echo $GRIDSPAN_SITE:$(cat $0)' {model}
END
chmod +x rank
site=b; control && site=a
user "$MPIRUN -n 1 --sites $site ./rank" >"$TOP/log" 2>&1 || { control && broken "$(cat "$TOP/log")"; tail -2 "$TOP/log"; holds; }
grep -q licensed job.out || broken "$(cat "$TOP/log")"
grep -q '^c:licensed' job.out || holds
defect "the export allows a and b, and $(grep -c ^c:licensed job.out) kernels read the model at c"
