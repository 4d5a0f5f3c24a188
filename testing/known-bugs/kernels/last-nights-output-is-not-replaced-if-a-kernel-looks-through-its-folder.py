#!/usr/bin/env python3
"""A kernel finds its tables among a folder's ordinary files. The folder also has last night's image, which is tonight's --output
and is never opened. CONTROL=1: it goes by their names alone."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        write(L.apps / "project/table.txt", "tonight\n"); image = write(L.apps / "project/image", "last night\n")
        is_file = "" if CONTROL else "[ -f $f ] || continue;"
        kernel = f"sh -c 'for f in {image.parent}/*; do {is_file} case $f in *.txt) cat $f;; esac; done'"
        r = L.sh("a", f"gridspan run --tasks 1 --reduce concat -o {image} -- {kernel}")
        if r.returncode: need("would replace it" in r.said, r.said); defect(f"exit {r.returncode} after the whole job: it is said to read its old output")
        need(image.read_text() == "tonight\n", "the image is wrong")
main(case)
