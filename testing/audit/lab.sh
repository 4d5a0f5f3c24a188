# For the parts of the audit that use a lab. $records is the part's own folder.
. "$here/checks.sh"
export GRIDSPAN_FAULT_INJECTION=$records/fault_injection

# up TOPOLOGY OPTION...    each site gets part-0 and part-1, on one host each
up() {
    mkdir -p "$GRIDSPAN_FAULT_INJECTION"
    mapfile -t sites < <(grep -oP '{ name = "\K\w+' "$1")
    for site in "${sites[@]}"; do
        truncate -s 128 "$GRIDSPAN_FAULT_INJECTION/$site"-{replica0,gateway{0,1},host{0,1}}
    done
    trap 'cp -r "$GRIDSPAN_LAB/world/logs" "$records"; gridspan lab down' EXIT
    LD_PRELOAD=$(dirname "$(command -v gridspan)")/fault_injection.so gridspan lab up "$@" --hosts 2
    for site in "${sites[@]}"; do
        for host in 0 1; do seq $((host + 1))000 >"$(gridspan lab dir "$site" --host host$host)/part-$host"; done
    done
}

at() { gridspan lab exec "$1" -- "${@:2}"; }
event() { gridspan lab event "{ $1 }" >>"$records/events" && count_fault "{ $1 }"; }
announce() { echo "$(date +%T) $*"; }

# load SITE [KIND...]
load() { at "$1" "$here/probe" load "$records/$1-${2-usual}.probe" "$@" & }

# Ends the load, whose last jobs must succeed now that the faults are over.
calm() {
    sleep 10
    for site in "${sites[@]}"; do say_calm "$(gridspan lab dir "$site")"; done
    wait
}

# lose SITE WITNESS    ends the load and the site; then asks at WITNESS for every job
lose() {
    calm
    announce "$1 is lost"
    event "do = 'kill', what = 'site', site = '$1'"
    at "$2" "$here/probe" settle "$records/last.probe" "$records"/*.probe
    "$here/judge" "$records" "$1"
}

# The faults. Each leaves the cluster a few seconds of peace, and lasts for $1 seconds.
PEACE_S=4

inject() {
    sleep $PEACE_S
    announce "$2"
    event "$2, for_s = $1"
    sleep "$1"
}

# flap SECONDS EVENT
flap() {
    sleep $PEACE_S
    announce "flapping: $2"
    for ((i = 0; i < $1 / 2; i++)); do event "$2, for_s = 1.3" && sleep 2; done
}

# cut_off SECONDS SITE...    those sites have no majority, and must refuse
cut_off() {
    inject "$1" "do = 'partition', sites = [$(printf "'%s'," "${@:2}")]" &
    sleep $((PEACE_S + 1))
    gives 3 "a minority refuses within 10 s" at "$2" timeout 10 gridspan submit \
        --input "$2:part-0" --split file --reduce concat -- cat
    wait $!
}

# syncs SECONDS hang|fail HOST...
syncs() {
    sleep $PEACE_S
    announce "syncs $2 at ${*:3}"
    gives 0 "a sync was hit at each of ${*:3}" gridspan-faults syncs "$2" "$1" "${@:3}"
    count_fault "disk: syncs $2"
}
