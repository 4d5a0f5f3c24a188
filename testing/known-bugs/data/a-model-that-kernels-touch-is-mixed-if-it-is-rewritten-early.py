#!/usr/bin/env python3
# Kernels read the model that their command names, and touch it against the purge. It is rewritten in place while the first of them compute.
# CONTROL=1: they touch another file.
from lib import *

def test(w):
    project = w.mkdir("project")
    model = w.write(f"{project}/model", "1\n")
    w.node("b", "--writable", project, cores=1), w.await_nodes(b=1)
    script = f'cat "$0"; touch "$0"{".used" * CONTROL}; : >"$0.begun"; sleep 2'
    w.must("submit", "--id", "night", "--tasks", 3, "--software", "none", "--reduce", "concat", "--", "sh", "-c", script, model)
    w.until(lambda: os.path.exists(model + ".begun"))
    w.write(model, "2\n")
    if w.gs("wait", "night").returncode == 0 and w.must("fetch", "night", "-o", "out") and len(set(w.read("out").split())) > 1:
        return f"exit 0 with outputs of both models: {w.read('out').decode().split()}"

case(test)
