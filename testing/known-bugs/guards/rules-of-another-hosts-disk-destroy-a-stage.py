#!/usr/bin/env python3
"""The gateway and the node of a site export one path, each from a disk of its own. A survey on the node's disk is staged, and then deleted.
Later the owner of other files, on the gateway's disk, sets `keep = false` there. The node's rules still allow everything.
CONTROL=1: the gateway's disk gets no such rule."""
from lib import *


def case():
    c = Consortium()
    data = os.urandom(6 * 8192)
    write("nodes-disk/survey.bin", data)
    write("nodes-disk/next.bin", data[::-1])
    write("nodes-disk/gridspan-export.toml", "keep = true\n")
    join = f"gridspan up laptop/secrets/a.secret --host a-n1 --folder a-n1 --export {c.surveys}"
    subprocess.run(["unshare", "-mu", "sh", "-c", f"hostname a-n1 && mount --bind nodes-disk surveys && {join}"], check=True, stdout=subprocess.DEVNULL)
    stage = lambda name: c.work("bob@b", "stage", "--name", name, "--input", f"a:{c.surveys}/{name}.bin", "--split", "bytes:8192", check=False).returncode == 0
    until("the survey is staged", lambda: stage("survey"))
    copy = lambda: c.work("bob@b", "run", "--input", "stage:survey", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require(copy().returncode == 0, "the stage cannot be read")
    os.remove("nodes-disk/survey.bin")
    copies = lambda: sum(c.cached(site, data[:64]) for site in "abc")
    require(copies(), "no copy is seen")
    if not CONTROL:
        c.rules("keep = false\n")
    within(40, lambda: not copies())
    require(stage("next"), "the node's disk allows no stage")
    done = copy()
    if done.returncode or read("copy") != data:
        return f"a rule on another host's disk left {copies()} copies of a stage whose own export allows it: {done.stderr.strip()[-150:]}"


main(case)
