#!/bin/bash
# A kernel reads the newer of two models in different folders. The other is then written again at its old size, and a series reuses the work.
# CONTROL=1: its size changes too.
. "$(dirname "$(readlink -f "$0")")/series"
mkdir models/{tomography,inversion}
echo old | tee models/{tomography,inversion}/model >/dev/null; touch -d yesterday models/inversion/model
new=new; [ "$CONTROL" = 0 ] || new=newer
series_follows "cat \$(ls -t $W/models/*/model | head -1)" "echo $new >$W/models/inversion/model"
