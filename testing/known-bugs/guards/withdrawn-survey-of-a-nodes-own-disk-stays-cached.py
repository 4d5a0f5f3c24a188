#!/usr/bin/env python3
"""The gateway and a node of a site export one path, each from a disk of its own. A job reads the survey on the node's disk, whose owner then sets
`keep = false` there. Each other site must clear what it has cached within half a minute.
CONTROL=1: the gateway's disk gets the rule too."""
from lib import *


def case():
    c = Consortium()
    data = os.urandom(12 * 8192)
    write("nodes-disk/survey.bin", data)
    join = f"gridspan up laptop/secrets/a.secret --host a-n1 --folder a-n1 --export {c.surveys}"
    subprocess.run(["unshare", "-mu", "sh", "-c", f"hostname a-n1 && mount --bind nodes-disk surveys && {join}"], check=True, stdout=subprocess.DEVNULL)
    run = ["run", "--input", f"a:{c.surveys}/survey.bin", "--split", "bytes:8192", "--sites", "b", "--reduce", "concat", "-o", "copy", "--", "cat"]
    until("the job runs", lambda: c.work("bob@b", *run, check=False).returncode == 0)
    until("it is cached", lambda: c.cached("b", data[:64]))
    write("nodes-disk/gridspan-export.toml", "keep = false\n")
    if CONTROL:
        c.rules("keep = false\n")
    if not within(60, lambda: not c.cached("b", data[:64])):
        return "a minute after its export got keep = false, another site still has the survey in its cache"


main(case)
