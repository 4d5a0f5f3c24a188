#!/usr/bin/env python3
# Kernels open a model for update, as Fortran does, and only read it. The user rewrites it in mid-job. CONTROL=1: they open it for reading.
from lib import *

def test(w):
    project = w.mkdir("project")
    w.write(f"{project}/model", "1\n")
    w.node("b", "--writable", project), w.await_nodes(b=1)
    line = f'sleep 0.3; cat {"<" if CONTROL else "<>"}"$0"/model'
    w.must("submit", "--id", "long", "--tasks", 40, "--software", "none", "--reduce", "concat", "--", "sh", "-c", line, project)
    w.until(lambda: w.status("long")["computed"] >= 8)
    w.write(f"{project}/model", "2\n")
    if w.gs("wait", "long").returncode == 0 and w.must("fetch", "long", "-o", "out") and len(set(w.read("out").split())) > 1:
        return "exit 0 with outputs from two models"

case(test)
