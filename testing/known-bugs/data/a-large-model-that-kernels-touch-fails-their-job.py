#!/usr/bin/env python3
# Kernels touch a model of over 1 GiB in a named scratch folder, against the purge, and read it. Nobody changes a byte. CONTROL=1: the model is small.
from lib import *

def test(w):
    models = w.mkdir("project/models")
    os.truncate(w.write(f"{models}/velocity", "1\n"), 1000 if CONTROL else (1 << 30) + 1)
    w.node("b", "--writable", w.mkdir("project")), w.await_nodes(b=1)
    done = w.gs("run", "--tasks", 12, "--software", "none", "--reduce", "concat", "-o", "out", "--", "sh", "-c", 'touch "$0"/velocity; head -n 1 "$0"/velocity; sleep 0.2', models)
    if done.returncode:
        return f"exit {done.returncode}: {done.stderr.strip()[-300:]}"

case(test)
