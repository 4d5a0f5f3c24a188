#!/bin/bash
# With many labs at once, `status` names links or nodes as a job's limit, and never its slow gateways. CONTROL=1: one lab.
root=$(dirname "$(readlink -f "$0")")/../../..
program=$(ls -t "$root"/target/release/deps/site-* | grep -E 'site-[0-9a-f]+$' | head -n 1)
cd "$root/testing/system" || exit 2
labs=$(nproc)
[ -z "${CONTROL:-}" ] || labs=1
said=$(seq "$labs" | xargs -P "$labs" -I{} "$program" --exact gateways::slow_gateways_are_named_as_the_limit 2>&1)
grep -qF 'until the limit is named' <<<"$said" && echo 'DEFECT: the gateways were never named' && exit 1
[ "$(grep -c '1 passed' <<<"$said")" = "$labs" ] && echo holds && exit
echo "$said"
exit 2
