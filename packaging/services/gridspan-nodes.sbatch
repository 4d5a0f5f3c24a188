#!/bin/bash
# Lends a Slurm allocation to Gridspan: one node a task, until the allocation ends, the site is drained,
# or the nodes have been idle for as long as the site allows.
#
#   GRIDSPAN_INVITATION=$(cat SITE.secret) sbatch --nodes 100 --time 8:00:00 gridspan-nodes.sbatch
#
# Each task makes a key of its own, on its own host, and deletes it when it leaves. Or set
# GRIDSPAN_HOME to a node's home that all the hosts can read. GRIDSPAN_SCRATCH is a local disk
# (default: $TMPDIR or /tmp). The script's arguments go to `gridspan join`, as in --export DIR, and
# GRIDSPAN_NODE_OPTIONS to `gridspan node`, as in --tag=big.
#
# `scancel --signal=USR1 JOB` gives the nodes notice. So do a preemption and a plain `scancel`, after
# which they hand over their work and leave.
#
#SBATCH --job-name=gridspan
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -eu

run_node() {
    stopping= child=
    folder=$(mktemp -d "${GRIDSPAN_SCRATCH:-${TMPDIR:-/tmp}}/gridspan-$SLURM_JOB_ID-XXXXXX")
    # Slurm may signal again, and that must cut short neither the wait for the node nor the removal.
    trap 'trap "" TERM INT USR1; rm -rf "$folder"' EXIT
    trap 'stopping=yes; [[ -z $child ]] || kill -USR1 "$child" 2>/dev/null || true' USR1
    trap 'trap "" TERM INT; stopping=yes; [[ -z $child ]] || kill "$child" 2>/dev/null || true' TERM INT
    if [[ -n ${GRIDSPAN_INVITATION:-} ]]; then
        export GRIDSPAN_HOME=$folder/home
        gridspan join "$@" - <<<"$GRIDSPAN_INVITATION"
        unset GRIDSPAN_INVITATION
    fi
    [[ -z $stopping ]] || return 0
    # The node leaves by its own clock. Slurm's --signal may come 60 s early, and would cut chunks short.
    (
        # The node passes this on to its kernels, which the notice would otherwise kill.
        [[ -z $GRIDSPAN_SIGNALS_REACH_KERNELS ]] || trap "" USR1
        exec gridspan node --data "$folder/data" --leave-early 50s ${GRIDSPAN_NODE_OPTIONS:-}
    ) &
    child=$!
    # Each signal ends a wait, and the folder must outlast the node.
    while kill -0 "$child" 2>/dev/null; do wait "$child" || true; done
    wait "$child"
}

: "${GRIDSPAN_INVITATION:-${GRIDSPAN_HOME:?set GRIDSPAN_INVITATION or GRIDSPAN_HOME}}"
# With these settings, Slurm signals every process that a task has started.
GRIDSPAN_SIGNALS_REACH_KERNELS=$(scontrol show config | grep -iE 'proctrack/linuxproc|SignalChildrenProcesses *= *yes' || true)
export GRIDSPAN_SIGNALS_REACH_KERNELS
# This shell must outlast the tasks, or Slurm kills them before they have tidied up.
trap : TERM USR1
srun --no-kill --kill-on-bad-exit=0 --wait=0 --mpi=none --cpu-bind=none \
    bash -euc "$(declare -f run_node); run_node \"\$@\"" run_node "$@"
