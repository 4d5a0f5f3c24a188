#!/bin/bash
# A job file's glob loses a shot. Run as ../night.toml from a folder below, the job is not refused, and exits with 0.
# CONTROL=1: it is run from the same folder as before.
HOSTS=1
. "$(dirname "$0")/lib.sh"
mkdir shots monday tuesday; for shot in 1 2 3; do echo $shot >shots/$shot; done
printf '%s\n' 'input = "shots/*"' 'split = "file"' 'reduce = "concat"' 'output = "image"' 'kernel = ["cat"]' >night.toml
user "cd monday && gridspan run ../night.toml" >&2 || broken "the first run failed"
rm shots/2
day=tuesday; control && day=monday
user "cd $day && gridspan run ../night.toml" >"$TOP/said" 2>&1; code=$?
[ $code = 2 ] && grep -q "lost files" "$TOP/said" && holds
[ $code = 0 ] || broken "exit $code: $(cat "$TOP/said")"
defect "exit 0 with the shots $(xargs <image), although the same job file had three the night before"
