#!/usr/bin/env python3
# Each kernel hard-links the project's log into its working folder, where the solver appends to it. CONTROL=1: the link is symbolic.
from lib import *

def test(w):
    project = w.mkdir("project")
    w.write(f"{project}/log", "begun\n")
    w.node("b", "--writable", project), w.await_nodes(b=1)
    script = f'own=$(mktemp -d -p "$0"); ln {"-s" * CONTROL} "$0/log" $own; echo done >>$own/log; echo 1; rm -r $own'
    done = w.gs("run", "--tasks", 12, "--software", "none", "--reduce", "concat", "-o", "out", "--", "sh", "-c", script, project)
    if done.returncode:
        return f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}"

case(test)
