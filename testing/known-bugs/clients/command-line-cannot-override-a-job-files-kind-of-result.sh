#!/bin/bash
# "Options on the command line take precedence over the file's", but `--reduce concat`, `--result` and `--input` are refused for
# what the file says, with advice to leave out options that were not typed. CONTROL=1: options of the file's own kind are given.
. "$(dirname "$0")/lib"
printf 'tasks = 2\nreduce = "sum:f32"\ncells = 1\nkernel = ["printf", "1234"]\n' >job.toml; echo x >survey
options=("--reduce concat" "--result a=sum:f32" "--input survey --split file"); said=
[ $CONTROL = 1 ] && options=("--reduce max:f32" "--tasks 3")
for n in "${!options[@]}"; do out=$(timeout 30 gridspan run --local job.toml ${options[n]} --output out$n 2>&1) || said+="$out; "; done
[ -z "$said" ] && holds
defect "$said"
