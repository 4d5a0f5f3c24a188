#!/usr/bin/env python3
"""Each attempt marks all its cells with a random number and that number's CRC-32. The site that has one chunk's partial is lost, so that
is computed again. All cells of one chunk must have one mark. CONTROL=1: the mark's check is Adler-32."""
from lib import *

TILES = 12
KERNEL = f"""import os, struct, sys, time, zlib
i, number = int(os.environ['GRIDSPAN_CHUNK']), os.urandom(4)
mark = number + struct.pack('<I', zlib.{'adler32' if CONTROL else 'crc32'}(number))
time.sleep(max(0, float(sys.argv[1]) - time.time()) if i == 2 else 4)
sys.stdout.buffer.write((bytes(8 * i) + mark + bytes(16 - 8 * i)) * {TILES * MB // 24})"""


def exposed_site():
    """The only site with some chunk's partial, if the others have slices of some of its tiles and not of all."""
    for partial in ["0-0", "0-1"]:
        holders = [path[0] for path in glob.glob(f"?-r0/replica-data/partials/*/{partial}")]
        tiles = {os.path.basename(path) for path in glob.glob(f"?-r0/replica-data/slices/.*/*-{partial}-*")}
        if len(holders) == 1 and 0 < len(tiles) < TILES:
            return holders[0]


def case():
    c = WithStores(log_mb=400, cores=1)
    gate = time.time() + 45
    c.ada("submit", "--id", "night", "--tasks", 3, "--reduce", "sum:u64", "--cells", TILES * MB // 8, "--", "python3", "-c", KERNEL, gate)
    until("two chunks are computed", lambda: c.status("ada", "a", "night")["computed"] == 2, 25)
    site = until("slices have crossed", lambda: exposed_site() and not time.sleep(3) and exposed_site(), 20)
    if time.time() > gate - 10:
        raise SetupFailed("the last chunk is about to end")
    c.lose_site(site)
    other = "b" if site == "a" else "a"
    c.ada("wait", "night", limit=150, site=other)
    c.ada("fetch", "night", "-o", "out", site=other)
    cells = memoryview(open("out", "rb").read()).cast("Q")
    for chunk in range(3):
        if len(marks := set(own := cells[chunk::3].tolist())) > 1:
            return f"wait and fetch exit 0, and chunk {chunk} is a mix of attempts: " + ", ".join(f"{own.count(it)} cells of {it:016x}" for it in marks)


main(case)
