#!/usr/bin/env python3
"""Chunks that 0.4 has cached from an immutable export are still trusted by 0.5, which makes other bytes of that file.

0.5 corrects a stale binary header in each chunk. After the upgrade a job must give what --local gives.
CONTROL=1: the caches are cleared after the upgrade.
"""

import struct
import time

from lib import CONTROL, Earlier, main, until

SHOTS, SAMPLES = 12, 500
PRINT_THE_SHOT = """cat >chunk
texts=$(od -An -tu2 --endian=big -j3504 -N2 chunk)
od -An -tu4 --endian=big -j$((3600 + 3200 * $texts + 8)) -N4 chunk"""


def write_survey():
    """Revision 2, with one extended textual header that the first trace's offset allows for and the count does not."""
    binary = bytearray(400)
    struct.pack_into(">HHHHH", binary, 16, 4000, 0, SAMPLES, 0, 5)
    struct.pack_into(">HH", binary, 300, 0x0200, 1)
    struct.pack_into(">Q", binary, 320, 6800)
    with open("surveys/shots.sgy", "wb") as survey:
        survey.write(b"C" * 3200 + binary + b" " * 3200)
        for shot in range(1, SHOTS + 1):
            for trace in range(1, 5):
                header = bytearray(240)
                struct.pack_into(">iiii", header, 0, 4 * shot + trace, 4 * shot + trace, shot, trace)
                struct.pack_into(">HH", header, 114, SAMPLES, 4000)
                survey.write(header + struct.pack(f">{SAMPLES}f", *[shot + 0.1] * SAMPLES))


def case():
    consortium = Earlier("0_4")
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    write_survey()
    with open("surveys/gridspan-export.toml", "w") as rules:
        rules.write("immutable = true\n")

    def run(output, *where):
        job = ["--input", "surveys/shots.sgy", "--split", "segy:fldr", "--reduce", "concat", "--output", output]
        consortium.work("ada", "a", "run", *where, *job, "--", "sh", "-c", PRINT_THE_SHOT)
        with open(output) as result:
            return result.read().split()

    time.sleep(3)
    run("before", "--sites", "b")
    until("b has cached it", lambda: "shots.sgy" in consortium.work("ada", "a", "cache").stdout)
    consortium.upgrade()
    consortium.wait_for_nodes("ada", "a")
    if CONTROL:
        consortium.order("b-g0", "cache", "--clear")
    after, local = run("after", "--sites", "b"), run("local", "--local")
    if after != local:
        return f"the job exits 0, and its kernels read the shots {after} where those of --local read {local}"
    return None


main(case)
