#!/usr/bin/env python3
"""A Python kernel's child reports its progress with SIGHUP, which the kernel handles. Meanwhile the kernel asks 30,000 times whether a
file exists. Run by hand it always does. CONTROL=1: the signal is SIGUSR1."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "statics", "1\n"); name = "SIGUSR1" if CONTROL else "SIGHUP"
        write(L.dir("a") / "k", f'''#!/usr/bin/python3
import os, signal, time
signal.signal(signal.{name}, lambda *_: None)
if not (child := os.fork()):
    while True: os.kill(os.getppid(), signal.{name}); time.sleep(.001)
signal.pause()
print(sum(not os.path.exists("{L.apps}/statics") for _ in range(30000)))
os.kill(child, signal.SIGTERM); os.wait()
''', 0o755)
        need(L.must("a", "./k").stdout == "0\n", "it misses the file by hand too")
        r = L.sh("a", "gridspan run --tasks 3 --reduce concat -o out -- ./k", t=100)
        if r.returncode: return need("traced" in r.said, r.said)
        if missed := sum(map(int, (L.dir("a") / "out").read_text().split())): defect(f"exit 0, and a file that exists seemed absent {missed} times in 90,000; by hand, never")
main(case)
