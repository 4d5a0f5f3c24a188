#!/usr/bin/env python3
"""`fetch --output` names the job file, or the file of costs. CONTROL=1: `run --output` does, and is refused."""
from lib import *


def case():
    c = Consortium()
    texts = {"night.toml": 'tasks = 2\nreduce = "concat"\ncosts = "costs.txt"\nkernel = ["echo", "result"]\n', "costs.txt": "1\n2\n"}
    for name, text in texts.items():
        write(name, text)
    c.work("ada@a", "run", "night.toml", "--id", "night", "-o", "out")
    seen = []
    for name, text in texts.items():
        done = c.work("ada@a", *(["run", "night.toml", "--id", "night"] if CONTROL else ["fetch", "night"]), "-o", name, check=False)
        if read(name) != text.encode():
            seen.append(f"`fetch -o {name}` exits {done.returncode} and replaces it")
        else:
            require(done.returncode == 2 and "--output" in done.stderr, done)
    return "; ".join(seen)


main(case)
