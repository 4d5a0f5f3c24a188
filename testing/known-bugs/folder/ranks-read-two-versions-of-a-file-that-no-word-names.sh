#!/bin/bash
# Ranks are not traced. They read a model outside their folder by a path that they put together, and it is replaced between two reads.
# CONTROL=1: nobody replaces it.
. "$(dirname "$(readlink -f "$0")")/lib"
EXTRA=$(mktemp -d "${WORK_PARENT:-$HOME}/gridspan-case.XXXXXX")
timeout 60 gridspan lab down >/dev/null; cd / || exit 2
timeout 100 gridspan lab up "$TOP/t.toml" --hosts 2 --readable "$EXTRA" >/dev/null && mkdir -p "$DIR" && cd "$DIR" || broken "the lab"
echo old >"$EXTRA/model"
cat >solver <<S
folder=\$(echo $(rev <<<"$EXTRA") | rev)
cat \$folder/model; until [ -e \$folder/go ]; do sleep .05; done; cat \$folder/model
S
user "$MPIRUN -n 1 --sites b sh solver" >"$TOP/said" &
within 60 'grep -q old "$TOP/said"' || broken "the rank has not begun"
control || echo new >"$EXTRA/model"
touch "$EXTRA/go"
wait $! && grep -q new "$TOP/said" && defect "exit 0 with both models: $(xargs <"$TOP/said")"
holds
