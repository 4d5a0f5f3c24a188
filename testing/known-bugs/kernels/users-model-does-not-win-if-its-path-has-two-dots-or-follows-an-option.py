#!/usr/bin/env python3
"""An argument names a model that the user has updated, and of which the nodes have the old copy: as $PWD/../models/NAME, or as -v/PATH.
CONTROL=1: by its plain path."""
from lib import *
def case():
    with Lab(nodes={"a": 0, "b": 2, "c": 0}) as L:
        model = write(L.apps / "models/velocity.txt", "new\n"); (L.apps / "run").mkdir()
        L.own_copy("b", model.parent, {model.name: "old\n"})
        write(L.dir("a") / "k", '#!/bin/sh\ncat "${1#-v}"\n', 0o755)
        spellings = {"plain": model} if CONTROL else {"..": f"{L.apps}/run/../models/{model.name}", "-v": f"-v{model}"}
        def is_wrong(word):
            r = L.sh("a", f"gridspan run --tasks 2 --reduce concat -o /dev/stdout -- ./k {word}")
            need(r.returncode == 0 or "differs" in r.said, r.said)
            return r.returncode == 0 and "old" in r.stdout
        if wrong := [name for name, word in spellings.items() if is_wrong(word)]: defect(f"exit 0 from the nodes' old model, with {wrong} in the argument")
main(case)
