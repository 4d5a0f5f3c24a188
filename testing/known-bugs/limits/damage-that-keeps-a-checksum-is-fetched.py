#!/usr/bin/env python3
"""R13, O8. Five bytes of one replica's copy of a result change in a way that keeps their block's CRC-32. Two sound copies are left.
CONTROL=1: the change does not keep it."""
import os

from lib import CONTROL, Lab, defect, main, need, until

POLYNOMIAL = bytes.fromhex("410671db01")


def case():
    with Lab(nodes=1, options=["--stores", 0]) as lab:
        (lab.dir("a") / "survey").write_bytes(right := os.urandom(200_000))
        lab.must("a", "gridspan run --id night -i survey --split bytes:100000 --reduce concat -o out -- cat")
        copy = lab.host("a", "replica0") / f"replica0/blob_store/{lab.status('a', 'night')['result_digest']}-{len(right)}"
        need(until(copy.exists, 20), "the nearest replica has no copy")
        change = b"\1" * 5 if CONTROL else POLYNOMIAL
        with open(copy, "r+b") as file:
            file.seek(file.read().index(right[1000:1100]))
            file.write(bytes(a ^ b for a, b in zip(right[1000:1005], change, strict=True)))
        lab.must("a", "gridspan fetch night --range 0:2000 -o part")
        if (lab.dir("a") / "part").read_bytes() != right[:2000]:
            defect("`fetch --range` exits 0 with the damaged bytes")


main(case)
