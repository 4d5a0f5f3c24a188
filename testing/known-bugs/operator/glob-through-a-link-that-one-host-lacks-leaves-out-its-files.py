#!/usr/bin/env python3
"""Two running hosts each export a disk of their own at one path. The glob names it by a link outside the exports, which the user's host
and one of the two have, as when the other mounts no home folders. A job never runs on part of its input.

CONTROL=1 gives both hosts the link.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    for folder in ["local", "links"]:
        os.mkdir(folder)
    for host in ["a-n0", "a-n1"]:
        os.makedirs(f"disks/{host}/local/shots")
        os.makedirs(f"disks/{host}/links")
        with open(f"disks/{host}/local/shots/{host}.su", "w") as file:
            file.write(host + "\n")
        if host == "a-n0" or CONTROL:
            os.symlink(f"{c.folder}/local", f"disks/{host}/links/survey")
        own = f"hostname {host}; mount --bind disks/{host}/local local; mount --bind disks/{host}/links links"
        up = f"gridspan up secrets/a.secret --host {host} --folder {host} --export {c.folder}/local --export {c.folder}/surveys"
        subprocess.run(["unshare", "-m", "-u", "sh", "-ec", f"{own}; {up}"], check=True, capture_output=True)
        c.nodes.append(host)
    c.wait_for_nodes("ada", "a")
    os.symlink(f"{c.folder}/local", "links/survey")
    glob = "links/survey/shots/*.su"
    done = c.work("ada", "a", "run", "--input", glob, "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)
    if done.returncode == 0 and (read := open("out").read().split()) != c.nodes:
        return f"exit 0 with the files of {read} alone"


main(case)
