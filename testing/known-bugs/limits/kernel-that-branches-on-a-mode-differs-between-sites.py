#!/usr/bin/env python3
"""A model is approved by making it read-only, and the kernel takes `edited` only then. Site b's copy has the same bytes, and was made
without its modes. CONTROL=1: the modes are the same, and so are all rows."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        files = {"base": "old\n", "edited": "new\n"}
        for name, text in files.items(): write(L.apps / name, text, 0o444)
        L.own_copy("b", L.apps, files)
        if CONTROL: L.on_host("b", L.hosts("b")[0], f"chmod 444 {L.apps}/*")
        r = L.at_both("job", f"cat {L.apps}/$([ $(stat -c %a {L.apps}/edited) = 444 ] && echo edited || echo base)")
        if r.rows != {"a new", "b new"}: judge_mix(r, "the sites chose different models, and nobody is left out")
main(case)
