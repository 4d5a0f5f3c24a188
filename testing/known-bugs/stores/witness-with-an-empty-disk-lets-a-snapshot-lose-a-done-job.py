#!/usr/bin/env python3
"""Five replicas. One is stopped, and its disk and its mark are kept as a snapshot. It starts again while two others are down, and a job is done.
Then it goes back to the snapshot, the leader comes back with an empty disk, and the third that has the job is paused for a while.
That one's disk is sound, so the job must survive. CONTROL=1: the mark is gone, as after a reboot."""
from pathlib import Path

from lib import *


def case():
    c = Consortium({site: (1, 1, int(site == "a")) for site in "abcde"})
    c.user("ada", "a-g0")

    def run(job, **how):
        return c.work("ada", "a", "run", "--id", job, "--tasks", 1, "--reduce", "concat", "--output", job, "--", "echo", job, **how)

    run("first")
    time.sleep(2)
    emptied = c.status("ada", "a")["scheduler"]["site"] + "-r0"
    restored, sound, *behind = [host for host in c.replicas if host != emptied]
    descriptors = Path(f"/proc/{int(open(c.home(restored) + '.pid').read())}/fd").iterdir()
    [mark] = {path for path in map(Path.resolve, descriptors) if "gridspan-log-" in path.name}
    c.kill(restored, *behind)
    shutil.copytree(c.data(restored), "snapshot")
    memory, taken = mark.read_bytes(), time.time()
    c.up(restored)
    run("night")

    c.signal(sound, signal.SIGSTOP)
    c.kill(restored, emptied)
    for host in restored, emptied:
        shutil.rmtree(c.data(host))
    shutil.copytree("snapshot", c.data(restored))
    mark.unlink() if CONTROL else mark.write_bytes(memory)
    c.each([restored, emptied, *behind], c.up)
    if time.time() - taken > 55:
        raise SetupFailed("the mark has expired")
    within(25, lambda: run("next", check=False, limit=13).returncode == 0)
    c.signal(sound, signal.SIGCONT)
    until("the service is back", lambda: not c.fetches("ada", "a", "first", digest("first")))
    if failure := c.fetches("ada", "a", "night", digest("night")):
        return f"`run` exited with 0, and with all five replicas running, {failure}"


main(case)
