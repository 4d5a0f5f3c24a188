# For the scripts that try single rules. Each check prints one line, which begins "kept" or "BREACH".

# gives CODES RULE COMMAND...    CODES is a pattern, such as 0 or '[23]'
gives() {
    local said code=0
    said=$("${@:3}" 2>&1 </dev/null) || code=$?
    if [[ $code == $1 ]]; then echo "kept: $2"; else echo "BREACH: $2: $code: $(tail -c 600 <<<"$said")"; fi
}

says() { "${@:2}" 2>&1 | grep -q "$1"; }

# within SECONDS COMMAND...    repeats it until it succeeds
within() {
    local end=$((SECONDS + $1))
    until "${@:2}"; do ((SECONDS < end)) && sleep 0.3 || return 1; done
}
