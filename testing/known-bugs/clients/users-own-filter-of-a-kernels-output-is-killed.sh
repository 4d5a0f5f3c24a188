#!/bin/bash
# A kernel's script passes its output through a slow filter of its own, with `> >(…)`. Whoever reads it through a pipe gets all the rows.
# CONTROL=1: the script waits for the filter itself.
. "$(dirname "$(readlink -f "$0")")/lib"
consortium
cat >kernel <<END
#!/bin/bash
set -eo pipefail
{ seq 100000; } > >(/usr/bin/python3 -c 'import sys, time; rows = sys.stdin.read(); time.sleep(1); print(rows, end="")')
[ $CONTROL = 0 ] || wait \$!
END
chmod +x kernel
[ "$(./kernel | wc -l)" = 100000 ] || broken "the kernel"
for where in "" --local; do
    timeout 60 gridspan run $where --tasks 4 --reduce concat --output rows -- ./kernel >/dev/null 2>"$W/err" ||
        { [ "$CONTROL" = 0 ] || broken "$(cat "$W/err")"; continue; }
    [ "$(wc -l <rows)" = 400000 ] || defect "run${where:+ $where} exits 0 with $(wc -l <rows) of 400000 rows"
done
holds
