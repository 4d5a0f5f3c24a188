#!/usr/bin/env python3
"""Each replica has room for 3.7 times a sorted result, where the documents ask for three. The replicas are killed as
they sort, as by a power cut. Their scratch files stay in the job's folder, so the next sort never finds its room.
CONTROL=1: they are killed before they sort."""
import contextlib

from lib import *

RESULT_BYTES = 8 * 3000 * 4240
KERNEL = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) { static int trace[1060] = {[28] = 1000 << 16, [29] = 4000}; sleep(1); for (int i = 1; i <= 3000; i++) { trace[2] = 1 + atoi(getenv("GRIDSPAN_CHUNK")); trace[5] = 1 + i % 97; fwrite(trace, 4, 1060, stdout); } }"""

def scratch_bytes(folder):
    with contextlib.suppress(OSError): return max((it.stat().st_size for it in folder.glob("partials/*/.tmp*")), default=0)
    return 0

def case():
    with Lab(topology(mbit=2000), "--stores", 0) as lab:
        for site in "abc":
            lab.shrink(site, "replica0", int(3.7 * RESULT_BYTES / .95)); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        pids = {site: lab.pids(site, "replica0")[0] for site in "abc"}
        disks = {site: Path(f"/proc/{first_process(pid)}/root{lab.disk(site)}") for site, pid in pids.items()}
        lab.must("a", "submit", "--id", "sorted", "--tasks", 8, "--reduce", "concat:su", "--regroup", "cdp", "--", lab.cc("kernel", KERNEL))
        end = time.time() + 30
        while pids and time.time() < end:
            for site in [site for site in pids if CONTROL or scratch_bytes(disks[site]) > RESULT_BYTES]: os.kill(pids.pop(site), signal.SIGKILL); say("killed", site)
        need(not pids, "a replica was not seen to sort")
        code = lab.at("a", "wait", "sorted", t=65).returncode
        said = lab.must("a", "status", "sorted").stdout.splitlines()[-1].replace(str(lab.world), "")
        need(code == 0 or "no room" in said, said)
        if code: return f"the replicas keep dead scratch files of {[scratch_bytes(it) for it in disks.values()]} bytes: {said}"

main(case)
