#!/bin/bash
# A cached function looks a setting up in a file of the user's, and finds none. The node takes it for a set-up, runs it again, and lacks the file.
# CONTROL=1: the setting is there.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
[ $CONTROL = 1 ] && echo '{"gain": 2}' >settings.json || echo '{}' >settings.json
cat >job.py <<END
import functools, gridspan, json
@functools.cache
def setting(name): return json.load(open("settings.json")).get(name)
def kernel(chunk): return [setting("gain") or 2]
assert kernel(None) == [2]
assert gridspan.submit(kernel, tasks=1, dtype="f8", shape=1).result(100).tolist() == [2]
END
said=$(timeout 110 "$PYTHON" job.py 2>&1) && holds
grep -q JobFailed <<<"$said" || broken "$said"
defect "the job fails: $(tail -n 2 <<<"$said")"
