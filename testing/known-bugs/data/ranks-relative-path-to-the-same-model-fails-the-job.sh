#!/bin/bash
# Both sites have the same model, and both ranks read it, by a path that climbs out of their folder. The job fails: it "is missing at b".
# CONTROL=1: the path is absolute.
. "$(dirname "$(readlink -f "$0")")/two-ranks.sh"
echo same | tee "$TOP"/{ours,theirs}/model >/dev/null
path=$(realpath --relative-to=. "$DATA"); is_control && path=$DATA
ranks "cat \$(echo $(rev <<<"$path/model") | rev)" && holds
grep -q "is missing at" "$TOP/err" || setup_failed "$(tail -1 "$TOP/err")"
defect "the ranks read $(xargs <"$TOP/out"), and the job failed for a missing file"
