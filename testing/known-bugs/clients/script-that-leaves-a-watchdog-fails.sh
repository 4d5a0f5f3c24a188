#!/bin/bash
# A kernel's script leaves a watchdog behind, which has its output open. CONTROL=1: the watchdog writes to /dev/null.
. "$(dirname "$(readlink -f "$0")")/lib"
quiet=; [ "$CONTROL" = 0 ] || quiet='>/dev/null 2>&1'
kernel="(sleep 600; kill \$\$) $quiet & echo row"
said=$(timeout 200 gridspan run --local --tasks 1 --reduce concat --output rows -- sh -c "$kernel" 2>&1) && holds
grep -q /dev/null <<<"$said" || broken "$said"
defect "$(tail -1 <<<"$said")"
