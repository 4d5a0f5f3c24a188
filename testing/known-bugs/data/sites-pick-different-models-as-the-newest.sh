#!/bin/bash
# Both sites have the same two models, but one site's were copied without their dates. A kernel reads the newest.
# CONTROL=1: the dates were kept.
. "$(dirname "$(readlink -f "$0")")/two-copies.sh"
for name in draft final; do echo $name >"$TOP/ours/$name"; done
touch -d yesterday "$TOP/ours/draft"
cp -p "$TOP"/ours/* "$TOP/theirs"
is_control || touch -d tomorrow "$TOP/theirs/draft"
all_chunks_give final "cd $DATA; cat \$(ls -t | head -1)"
