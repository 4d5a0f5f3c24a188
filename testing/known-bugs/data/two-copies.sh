# Sourced by the cases: a lab in which the nodes of site a have $TOP/ours at $DATA, and those of site b have $TOP/theirs.
# Needs root, and `gridspan` on the PATH.
TOP=$(mktemp -d "${WORK_PARENT:-/var/lib}/case.XXXXXX") || exit 2
export GRIDSPAN_LAB=$TOP/lab
trap 'timeout 60 gridspan lab down >/dev/null 2>&1; rm -rf "$TOP"' EXIT
setup_failed() { echo "set-up failed: $*"; exit 2; }
defect() { echo "DEFECT: $*"; exit 1; }
holds() { echo holds; exit 0; }
is_control() { [ "${CONTROL:-0}" = 1 ]; }

DATA=$TOP/data
chmod 755 "$TOP"; mkdir "$DATA" "$TOP"/{ours,theirs}
cat >"$TOP/sites.toml" <<'T'
site = [ { name = "a", nodes = 1, replicas = 1 }, { name = "b", nodes = 1, replicas = 1 }, { name = "c", nodes = 1, replicas = 1 } ]
link = [ { between = ["a", "b"], mbit = 200, rtt_ms = 4 }, { between = ["a", "c"], mbit = 200, rtt_ms = 4 }, { between = ["b", "c"], mbit = 200, rtt_ms = 4 } ]
T
timeout 120 gridspan lab up "$TOP/sites.toml" --hosts 1 --readable "$DATA" >&2 || setup_failed "no lab"
for copy in a:ours b:theirs; do
    node=$(pgrep -nf "^[^ ]*gridspan node .*$GRIDSPAN_LAB/world/sites/${copy%:*}/hosts/host0/home")
    nsenter -t "$node" --all --preserve-credentials mount --bind "$TOP/${copy#*:}" "$DATA" || setup_failed "no mount"
done
cd "$(gridspan lab dir a)" || exit 2

# Runs a kernel's line of shell in twelve chunks. Site a begins once site b has run it. Every chunk must give what it gives at a.
all_chunks_give() {
    local began=$GRIDSPAN_LAB/world/shared/began
    cat >kernel <<K
#!/bin/bash
until [ \$GRIDSPAN_SITE = b -o -e $began ]; do sleep 0.1; done
$2
touch $began; sleep 1
K
    chmod +x kernel
    gridspan lab exec a -- timeout -k 5 150 gridspan run --tasks 12 --sites a,b --reduce concat -o out -- ./kernel </dev/null &>"$TOP/err" ||
        setup_failed "$(tail -3 "$TOP/err")"
    [ "$(sort -u out)" = "$1" ] && holds
    defect "exit 0, and the chunks gave $(xargs <out), where site a gives $1"
}
