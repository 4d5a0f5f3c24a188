#!/usr/bin/env python3
"""A kernel takes `edited` if that is newer than `base`, with the shell's -nt. Site b has the same bytes, copied in another order.
CONTROL=1: the kernel picks with `ls -t`."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        files = {"base": "old\n", "edited": "new\n"}
        for name, text in files.items(): write(L.apps / name, text)
        os.utime(L.apps / "base", (1e9, 1e9)); L.own_copy("b", L.apps, files); L.on_host("b", L.hosts("b")[0], f"touch -d @1000000000 {L.apps}/edited")
        pick = f"$(ls -t {L.apps} | head -1)" if CONTROL else f"$([ {L.apps}/edited -nt {L.apps}/base ] && echo edited || echo base)"
        r = L.at_both("job", f"cat {L.apps}/{pick}")
        if r.returncode: return need("date" in r.said, r.said)
        judge_mix(r, "the sites chose different models, and nobody is left out")
main(case)
