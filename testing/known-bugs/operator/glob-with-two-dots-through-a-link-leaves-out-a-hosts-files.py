#!/usr/bin/env python3
"""Two running hosts each export a disk of their own at one path. The glob begins with `..` and names it by a link outside the
exports, which one of the two hosts lacks. A job never runs on part of its input.

CONTROL=1 spells the same glob without `..`.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    for folder in ["local", "project/monday"]:
        os.makedirs(folder)
    os.symlink(f"{c.folder}/local", "project/survey")
    for host in ["a-n0", "a-n1"]:
        os.makedirs(f"disks/{host}/shots")
        with open(f"disks/{host}/shots/{host}.su", "w") as file:
            file.write(host + "\n")
        own = f"hostname {host}; mount --bind disks/{host} local" + ("; mount -t tmpfs none project" if host == "a-n1" else "")
        up = f"gridspan up secrets/a.secret --host {host} --folder {host} --export {c.folder}/local --export {c.folder}/surveys"
        subprocess.run(["unshare", "-m", "-u", "sh", "-ec", f"{own}; {up}"], check=True, capture_output=True)
        c.nodes.append(host)
    c.wait_for_nodes("ada", "a")
    glob = f"{c.folder}/project/survey/shots/*.su" if CONTROL else "../survey/shots/*.su"
    job = ["--input", glob, "--split", "file", "--reduce", "concat", "--output", f"{c.folder}/out", "--", "cat"]
    done = c.work("ada", "a", "run", *job, check=False, cwd="project/monday")
    if done.returncode == 0 and (read := open("out").read().split()) != c.nodes:
        return f"exit 0 with the files of {read} alone"
    assert done.returncode == 0 or "a-n1" in done.stderr, done.stderr


main(case)
