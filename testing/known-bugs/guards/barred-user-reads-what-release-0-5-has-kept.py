#!/usr/bin/env python3
"""Under release 0.5, Bob stages a survey through a link, and makes an intermediate job of a stage of it. After the upgrade its folder bars him.
CONTROL=1: the present release has made them."""
from lib import *


def case():
    path = os.environ["PATH"]
    if not CONTROL:
        os.environ["PATH"] = os.path.dirname(os.environ["GRIDSPAN_0_5"]) + ":" + path
    c, data = Consortium(), os.urandom(6 * 8192)
    os.symlink(write(c.surveys + "/inner/plain", data), c.surveys + "/link")
    for name in ["inner/plain", "link"]:
        c.work("bob@b", "stage", "--name", os.path.basename(name), "--input", f"a:{c.surveys}/{name}", "--split", "file")
    c.work("bob@b", "run", "--id", "copied", "--input", "stage:plain", "--intermediate", "--reduce", "concat", "--", "cat")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(c.down, c.gateways + c.replicas + c.nodes))
        os.environ["PATH"] = path
        list(pool.map(c.up, c.gateways + c.replicas + c.nodes))
    copy = lambda source: c.work("bob@b", "run", "--input", source, "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    until("the stage can be read", lambda: copy("stage:plain").returncode == 0)
    c.rules('users = ["ada"]\n', under="inner")
    until("the rule is in force", lambda: copy("stage:plain").returncode == 3)
    opened = [source for source in ["stage:link", "job:copied"] if copy(source).returncode == 0 and read("copy") == data]
    return opened and "a barred user reads the whole survey through " + " and ".join(opened)


main(case)
