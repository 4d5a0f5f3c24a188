#!/usr/bin/env python3
"""The survey lies on one node's disk, and the user names it by a link in her home. Another node mounts no homes, and the folder that
it exports at that path has never held a file. It cannot have a match, so the job runs.

CONTROL=1 gives that node the link too.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    for folder in ["local", "home", "disks/a-n0/shots", "disks/a-n1"]:
        os.makedirs(folder)
    os.symlink(f"{c.folder}/local", "home/survey")
    with open("disks/a-n0/shots/1.su", "w") as file:
        file.write("shot\n")
    for host in ["a-n0", "a-n1"]:
        own = f"hostname {host}; mount --bind disks/{host} local" + ("" if CONTROL or host == "a-n0" else "; mount -t tmpfs none home")
        up = f"gridspan up secrets/a.secret --host {host} --folder {host} --export {c.folder}/local"
        subprocess.run(["unshare", "-m", "-u", "sh", "-ec", f"{own}; {up}"], check=True, capture_output=True)
        c.nodes.append(host)
    c.wait_for_nodes("ada", "a")
    job = ["--input", "home/survey/shots/*.su", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat"]
    if (done := c.work("ada", "a", "run", *job, check=False)).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()}"
    assert open("out").read() == "shot\n"


main(case)
