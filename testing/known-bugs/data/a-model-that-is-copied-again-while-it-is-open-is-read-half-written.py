#!/usr/bin/env python3
# Something copies the same model over the old one once, in place, as `cp` does. A kernel that has it open already reads it half written.
# CONTROL=1: the kernel opens it only during the copy.
from lib import *

def test(w):
    model, signals, whole = f"{w.shared}/model", w.mkdir("signals"), b"x" * 100000
    w.write(model, whole)
    w.node("b", "--writable", signals, cores=1), w.await_nodes(b=1)
    steps = "pause before; exec <$1" if CONTROL else "exec <$1; pause before"
    w.write("kernel", f"""#!/bin/sh
pause() {{ touch {signals}/$1; until [ -e {signals}/$1.go ]; do sleep .05; done; }}
if [ $GRIDSPAN_CHUNK = 6 ]; then {steps}; wc -c; pause after; else sleep .2; wc -c <$1; fi
""", 0o755)
    w.must("submit", "--id", "night", "--tasks", 10, "--software", "none", "--reduce", "concat", "--", "./kernel", model)
    w.until(lambda: os.path.exists(f"{signals}/before"))
    with open(model, "wb", buffering=0) as file:
        file.write(whole[:30000])
        w.write(f"{signals}/before.go", "")
        w.until(lambda: os.path.exists(f"{signals}/after"))
        file.write(whole[30000:])
    w.write(f"{signals}/after.go", "")
    if w.gs("wait", "night").returncode == 0 and w.must("fetch", "night", "-o", "out") and set(w.read("out").split()) != {b"100000"}:
        return f"exit 0 with an output of a model that was cut short: sizes {set(w.read('out').decode().split())}"

case(test)
