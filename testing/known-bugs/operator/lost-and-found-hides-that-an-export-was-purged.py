#!/usr/bin/env python3
"""The daemons run under an ordinary account. Two hosts each export the top of a disk, with root's `lost+found` as on any ext4.
One disk's shots are purged. A folder that has held files and now has none must refuse the globs that reach it.

CONTROL=1 leaves out `lost+found`.
"""
from lib import *

NOBODY = 65534


def case():
    os.chown(".", NOBODY, NOBODY)
    for disk in ["disk0", "disk1"]:
        os.mkdir(disk)
        os.chown(disk, NOBODY, NOBODY)
        if not CONTROL:
            os.mkdir(f"{disk}/lost+found", 0o700)
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    for number in range(2):
        with open(f"disk{number}/{number}.su", "w") as file:
            file.write(f"shot{number}\n")
        c.nodes.append(f"a-n{number}")
        c.up(c.nodes[-1], "--export", f"{c.folder}/disk{number}", secret=True)
    c.wait_for_nodes("ada", "a")
    os.remove("disk1/1.su")
    done = c.work("ada", "a", "run", "--input", "a:*.su", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)
    if done.returncode == 0:
        return f"exit 0 with {open('out').read().split()} alone"
    assert "is now empty" in done.stderr, done.stderr


main(case)
