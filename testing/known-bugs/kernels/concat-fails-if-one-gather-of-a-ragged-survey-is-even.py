#!/usr/bin/env python3
"""`cat` joins the gathers of a revision 1 survey whose traces vary in length. All the traces of one gather happen to be whole.
CONTROL=1: that gather varies too."""
from lib import *
import struct
def case():
    binary = bytearray(400); struct.pack_into(">5H", binary, 16, 4000, 0, 50, 0, 5); binary[300] = 1
    survey = b"C".ljust(3200) + binary
    for shot, lengths in enumerate([(50, 40, 30), (50, 50, 30 if CONTROL else 50), (50, 40, 30)], 1):
        for samples in lengths: survey += struct.pack(f">8xi102xHH122x{samples}f", shot, samples, 4000, *range(samples))
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        Path(top, "survey.sgy").write_bytes(survey)
        r = sp.run("gridspan run --local -i survey.sgy --split segy:fldr --reduce concat:segy -o out -- cat", shell=True, cwd=top, capture_output=True, text=True, check=False)
        if r.returncode: need("varying" in r.stderr, r.stderr); defect(f"exit {r.returncode}: the gathers of one valid file are said not to fit into one")
        need(Path(top, "out").read_bytes() == survey, "the result is not the survey")
main(case)
