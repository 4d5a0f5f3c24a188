#!/usr/bin/env python3
"""Replica a is stopped, and its machine's disk and memory (its mark) are kept as a snapshot. Site b is cut off while a job is done at
a and c, and fetched. Then a goes back to the snapshot, within a minute of it, as its restored clock would also say. Replica c is paused for a
while, and b is back. CONTROL=1: only the disk goes back, and the mark is gone, as after a reboot."""
from lib import *
def case():
    own_memory_folders("/dev/shm")
    with Lab(nodes=1) as L:
        disk, kept = L.host("a", "replica0") / "replica0", L.root / "snapshot"
        L.must("a", "gridspan run --id first --tasks 1 --reduce concat -o first -- echo first"); time.sleep(4)
        [mark] = {it for fd in Path(f"/proc/{L.pid('a', 'replica0', 'replica')}/fd").iterdir() if "gridspan-log-" in (it := fd.resolve()).name}
        L.event(do="partition", sites=["b"]); L.event(do="kill", what="replica", site="a", for_s=3)
        sp.run(["cp", "-a", disk, kept], check=True); memory, taken = mark.read_bytes(), time.time()
        need(not L.pid("a", "replica0", "replica"), "the replica started during the snapshot")
        run = "gridspan run --id night --sites a --tasks 2 --reduce concat -o image -- echo image"
        need(until(lambda: L.sh("a", run, t=30).returncode == 0, 35), "the job was not done")
        L.event(do="kill", what="replica", site="a")
        for it in disk.iterdir(): shutil.rmtree(it) if it.is_dir() else it.unlink()
        sp.run(["cp", "-a", f"{kept}/.", disk], check=True)
        mark.unlink() if CONTROL else mark.write_bytes(memory)
        need(time.time() - taken < 55, "the mark has expired")
        third = L.pid("c", "replica0", "replica"); os.kill(third, signal.SIGSTOP); L.event(do="heal")
        has_next = until(lambda: L.sh("a", "gridspan run --id next --sites a --tasks 1 --reduce concat -o next -- echo next", t=15).returncode == 0, 25)
        os.kill(third, signal.SIGCONT)
        voting = lambda: sum(it["voting"] for it in L.status("a").get("replicas", []))
        until(lambda: voting() == 3, 20); note(L.sh("a", "gridspan status").said, *(it.read_text()[-1500:] for it in L.world.glob("logs/c*replica*")))
        L.must("a", "gridspan fetch first -o first2")
        for job, wanted in [("night", "image\n" * 2)] + [("next", "next\n")] * has_next:
            r = L.sh("a", f"gridspan fetch {job} -o {job}.again", t=30)
            if r.returncode: need("no job" in r.said, r.said); defect(f"`run` exited 0, and with all faults healed `fetch` exits {r.returncode}: {last(r.said)}. {voting()} of 3 replicas vote")
            if (got := (L.dir("a") / f"{job}.again").read_text()) != wanted: defect(f"`fetch {job}` gives {got!r}")
main(case)
