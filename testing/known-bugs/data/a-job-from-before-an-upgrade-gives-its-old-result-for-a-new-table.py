#!/usr/bin/env python3
# A job is done while its node is of the previous release ($OLD). The node is upgraded, and the kernel's table changes.
# The same command must not give the old result. CONTROL=1: the node is only restarted.
from lib import *

def restart(w, program):
    w.stop("b-node", signal.SIGTERM)
    w.processes["b-node"] = subprocess.Popen([program, *w.commands["b-node"]], cwd=w.dir, env=w.env, stderr=subprocess.DEVNULL)
    time.sleep(4), w.await_nodes(b=1)

def test(w):
    w.node("b"), w.await_nodes(b=1)
    w.write("kernel", f"#!/bin/sh\ncat {w.shared}/table\n", 0o755)
    job = "run", "--id", "night", "--tasks", 1, "--software", "none", "--reduce", "concat", "-o", "out", "--", "./kernel"
    restart(w, "gridspan" if CONTROL else os.environ["OLD"])
    w.write(f"{w.shared}/table", "old\n"), w.must(*job)
    restart(w, "gridspan")
    w.write(f"{w.shared}/table", "new\n")
    if w.gs(*job).returncode == 0 and w.read("out") != b"new\n":
        return "exit 0 with the old table's output"

case(test)
