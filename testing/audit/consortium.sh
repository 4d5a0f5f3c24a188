# For the parts that act as operators: a consortium on loopback, set up as docs/guide/operating.md says.
# It has a network and a process table of its own, so nothing outlives the part.
(($$ == 1)) || exec unshare --map-root-user --net --pid --fork --kill-child --mount-proc bash -eu "$0"
. "$here/checks.sh"
ip link set lo up
mkdir "$records"/{exports,private,logs,marks}
[ -z "${IN_MEMORY-}" ] || for folder in exports private; do mount -t tmpfs memory "$records/$folder"; done
cd "$records/exports"
declare -A pids

# A member is SITE/ROLE/NAME.
home() { echo "$records/homes/$1"; }
data() { echo "$records/data/$1"; }
# at MEMBER COMMAND...    SITE/user/ada is a's ada, working at that site
at() { GRIDSPAN_SITE=${GRIDSPAN_SITE:-${1%%/*}} GRIDSPAN_HOME=$(home "$1") "${@:2}"; }
as() { at "$1" gridspan "${@:2}"; }
# briefly SECONDS MEMBER COMMAND...
briefly() { at "$2" timeout "$1" gridspan "${@:3}"; }
# afar SECONDS MEMBER COMMAND...    on a machine that lacks the nodes' files, so that none is compared with its own
afar() {
    at "$2" unshare --mount bash -c 'for folder in "$records"/{data,homes/*/node}; do mount -t tmpfs none "$folder"; done; exec "$@"' \
        afar timeout "$1" gridspan "${@:3}"
}
authority() { as a/gateway/g0 "$@"; }
redeem() { gridspan join --home "$(home "$1")" --export "$records/exports" "${@:3}" - <<<"$2" >/dev/null; }
enrol() { redeem "${1%=*}" "$(authority invite "$@")"; }
role() { cut -d/ -f2 <<<"$1"; }

# daemon MEMBER OPTION...
daemon() {
    # Unless the part says otherwise, a node has one slot. Its kernels may leave marks.
    [ "$(role "$1")" != node ] || set -- "$@" ${NODE_OPTIONS:---cores 1} --writable "$records/marks"
    exec gridspan "$(role "$1")" --home "$(home "$1")" --data "$(data "$1")" "${@:2}"
}
once() { (daemon "$@"); }
start() { daemon "$@" >>"$records/logs/${1//\//-}.log" 2>&1 & pids[$1]=$! && disown; }
declare -A victims=([gateway]=leader [replica]=replica [node]=nodes)
stop() {
    for member; do
        kill -KILL "${pids[$member]}"
        count_fault "{ do = 'kill', what = '${victims[$(role "$member")]}' }"
    done
    sleep 0.2
}
restart() { stop "$@" && for member; do start "$member"; done; }
voters() { [ "$(as a/user/ada status --json | jq '[.replicas[] | select(.voting)] | length')" = "$1" ]; }
has_nodes() { [ "$(as a/user/ada status --json | jq '[.sites[].nodes] | add')" = "$1" ]; }

# init_as MEMBER FIRST-PORT 'SITE...' OPTION...    founds a consortium, whose first gateway is MEMBER, and has the root key beside its home
init_as() {
    local site port=$2 folder=$records/first-$2
    for site in $3; do
        printf '[[site]]\nname = "%s"\ngateways.g0 = "127.0.0.1:%d"\nreplicas.r0 = "localhost"\n' "$site" $((port++))
    done >"$folder.toml"
    gridspan init --folder "$folder" "${@:4}" "$folder.toml" >/dev/null
    gridspan up --folder "$folder" --no-start --host 127.0.0.1 --export "$records/exports" "$folder/secrets/${3%% *}.secret" >/dev/null
    mkdir -p "$(dirname "$(home "$1")")" && mv "$folder/gateway" "$(home "$1")"
    mv -T "$folder/root" "$(home "$1")/../root" && rm -r "$folder"
}

# found SITE... [-- OPTION...]    each has a gateway, a replica, two nodes and the user ada
found() {
    while (($#)) && [ "$1" != -- ]; do sites+=("$1") && shift; done
    init_as a/gateway/g0 7400 "${sites[*]}" "${@:2}"
    start a/gateway/g0
    within 10 authority links >/dev/null 2>&1
    for site in "${sites[@]}"; do
        [ "$site" = a ] || { enrol "$site/gateway/g0" && start "$site/gateway/g0"; }
        enrol "$site/replica/r0" && once "$site/replica/r0" --found 2>/dev/null && start "$site/replica/r0"
        add_nodes "$site"
    done
    enrol a/user/ada
    for site in "${sites[@]:1}"; do mkdir -p "$(home "$site/user")" && cp -a "$(home a/user/ada)" "$(home "$site/user")"; done
    within 20 as a/user/ada status >/dev/null 2>&1
}

add_nodes() {
    local invitation
    invitation=$(authority invite "$1/node")
    for node in "$1"/node/n{0,1}; do
        redeem "$node" "$invitation"
        echo "${NODE_SETTINGS-}" >>"$(home "$node")/gridspan.toml"
        start "$node"
    done
}

# copy USER ID [OPTION...]    a small job, whose result is checked
seq 1000 >numbers
job="--input numbers --split bytes:500 --reduce concat"
copy() { at "$1" timeout 40 gridspan run --id "$2" $job --output "$2" -- cat && cmp numbers "$2"; }
fetches() { rm -f "$2" && at "$1" timeout 40 gridspan fetch "$2" --output "$2" && cmp numbers "$2"; }
