#!/bin/bash
# The user has write-protected last night's image. `>` and `cp` refuse to overwrite it, but --output replaces it.
# CONTROL=1: the output has another name.
HOSTS=1
. "$(dirname "$0")/lib.sh"
echo final >image; chmod a-w image
user "$ORDINARY sh -c 'echo test >image'" 2>/dev/null && broken "the file is not protected"
name=image; control && name=other
user "$ORDINARY gridspan run --tasks 1 --reduce concat --output $name -- echo test" >"$TOP/said" 2>&1; code=$?
[ "$(cat image)" = final ] || defect "exit $code, and a file that its user may not write was replaced"
[ $code = 0 ] || grep -q image "$TOP/said" || broken "exit $code: $(cat "$TOP/said")"
holds
