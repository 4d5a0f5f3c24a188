#!/usr/bin/env python3
"""J27, J1. For the job's first 3 s, one site cannot reach its licence server. Its program then says so on its standard output, at once, and exits 0.
CONTROL=1: the message is shorter than a right output."""
from lib import *
def case():
    with Lab(slots=2) as L:
        down = L.shared / "down"; message = "no" if CONTROL else "cannot reach the licence server, giving up"
        write(L.apps / "etc/licence", "true"); L.own_copy("c", L.apps / "etc", {"licence": f"[ ! -e {down} ]"})
        write(L.dir("a") / "migrate", f"#!/bin/sh\n. {L.apps}/etc/licence || {{ echo {message}; exit 0; }}\nsleep 4\necho row $GRIDSPAN_CHUNK\n", 0o755)
        down.touch(); job = L.spawn("a", "gridspan run --id j --tasks 36 --reduce concat -o out -- ./migrate", t=100)
        need(until(lambda: L.status("a", "j"), 20), "it was not accepted"); time.sleep(2.5); down.unlink()
        r = L.finish(job); need(r.returncode == 0, r.said)
        if (rows := (L.dir("a") / "out").read_text().count("row")) != 36: defect(f"exit 0 with {rows} of 36 rows: {last(r.said, 200)}")
main(case)
