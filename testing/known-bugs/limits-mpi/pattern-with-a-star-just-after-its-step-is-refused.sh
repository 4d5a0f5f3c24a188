#!/bin/bash
# Restart files are named `state.STEP` and `state.STEP.meta`, so their pattern is `state.{step}*`. It must be taken.
# CONTROL=1: it is `state.{step}.*`.
. "$(dirname "$0")/lib.sh"
user "gridspan mpirun -n 1 --checkpoint-on 'state.{step}$(control && echo .)*' touch state.1 state.1.meta 2>'$TOP/said'" && holds
grep -q "is invalid" "$TOP/said" || broken "$(cat "$TOP/said")"
defect "$(tail -1 "$TOP/said")"
