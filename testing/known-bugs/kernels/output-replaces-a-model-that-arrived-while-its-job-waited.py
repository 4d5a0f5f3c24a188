#!/usr/bin/env python3
"""A job reads a model in a folder that it is given. The model is put there while the job waits for an earlier one.
Then the result is fetched to the model's path. CONTROL=1: the model is there before the submission."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        model = L.apps / "project/model"; model.parent.mkdir()
        if CONTROL: write(model, "precious\n")
        L.must("a", f"gridspan submit --id first --tasks 1 --reduce concat -- sh -c 'until [ -e {L.shared}/go ]; do sleep .1; done; echo'")
        L.must("a", f"gridspan submit --id night --input job:first --split file --reduce concat -- sh -c 'rev $0/model' {model.parent}")
        time.sleep(1)
        if not CONTROL: write(model, "precious\n")
        write(L.shared / "go", ""); L.must("a", "gridspan wait night")
        r = L.sh("a", f"gridspan fetch night -o {model}")
        if model.read_text() != "precious\n": defect(f"exit {r.returncode}, and the model has been replaced")
        need("would replace it" in r.said, r.said)
main(case)
