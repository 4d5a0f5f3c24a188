#!/usr/bin/env python3
"""Sound scripts that say `solver || fallback`, or `if solver`, fail the job, since the node reads other words than the shell runs.
CONTROL=1: the solver succeeds."""
from lib import *
HANDLED = "solver || echo none"
FORMS = {
    "exported-function": f"one() {{ {HANDLED}; }}\nexport -f one\necho 1 | xargs -n1 bash -c 'one $0'",
    "sh-c-dashes-as-in-system": f"sh -c -- '{HANDLED}'",
    "hash-in-quotes": 'solver --title "shot #1" || echo none',
    "bash-norc": f"echo '{HANDLED}' >step\nbash --norc step",
    "helper-with-cd-and-a-file": f"echo 'gain 2' >/tmp/settings\necho 'cd /tmp; {HANDLED}' >step\nbash step /tmp/settings",
    "named-only-later": 'printf \'"$1" || echo none\\necho solver is done >&2\\n\' >step\nbash step solver',
    "bash-env": f"echo '{HANDLED}' >site.sh\nBASH_ENV=$PWD/site.sh bash -c 'echo started >&2'",
    "last-command-tests": "sh -c 'solver >&2; echo none >image; cat image; test -s image'",
}
def case():
    seen = []
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        cc(L.apps / "solver", '#include <stdio.h>\nint main() { puts("none"); }' if CONTROL else "int main() { return 3; }")
        for name, line in FORMS.items():
            write(L.dir("a") / name, f"#!/bin/bash\nset -e\nPATH={L.apps}:$PATH\n{line}\n", 0o755)
            r = L.sh("a", f"gridspan run --tasks 1 --reduce concat -o /dev/stdout -- ./{name}")
            if r.returncode: need("its script went on" in r.said, r.said); seen.append(name)
            else: need(r.stdout == "none\n", r.said)
    if seen: defect(f"sound jobs fail, since a script is said to have gone on: {', '.join(seen)}")
main(case)
