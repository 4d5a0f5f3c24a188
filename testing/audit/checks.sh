# For the scripts that try single rules. Each check prints one line, which begins "kept" or "BREACH".

# gives CODES RULE COMMAND...    CODES is a pattern, such as 0 or '[23]'
gives() {
    local said code=0
    said=$("${@:3}" 2>&1 </dev/null) || code=$?
    if [[ $code == $1 ]]; then echo "kept: $2"; else echo "BREACH: $2: $code: $(tail -c 600 <<<"$said")"; fi
}

# count_fault KIND|EVENT    `gridspan-faults kinds` lists the kinds. An event is one of the workload format
count_fault() { echo "$1" >>"$records/faults"; }

# say_calm FOLDER    tells the probes there that the faults are over
say_calm() { echo calm >"$1/calm" && mv "$1/calm" "$1/stop"; }

# Sets $venv to an environment with the Python package: $AUDIT_VENV, or a new one with the release's wheel.
find_venv() {
    venv=${AUDIT_VENV:-$records/venv}
    [ ! -d "$venv" ] || return 0
    python3 -m venv "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check "$here"/../../target/dist/*.whl
}

says() { "${@:2}" 2>&1 | tee /dev/stderr | grep "$1" >/dev/null; }

# within SECONDS COMMAND...    repeats it until it succeeds
within() {
    local end=$((SECONDS + $1))
    until "${@:2}"; do ((SECONDS < end)) && sleep 0.3 || return 1; done
}

# scribble FILE OFFSET TEXT    through a mapping, which on a file system in memory leaves the file's times alone
scribble() {
    local before
    before=$(stat -c '%y %z' "$1")
    python3 -c 'import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
    for at, byte in enumerate(sys.argv[3].encode(), int(sys.argv[2])):
        view[at]
        view[at] = byte' "$@"
    [ "$before" = "$(stat -c '%y %z' "$1")" ]
}
