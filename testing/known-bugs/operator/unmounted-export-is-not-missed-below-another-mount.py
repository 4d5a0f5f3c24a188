#!/usr/bin/env python3
"""A host exports a disk that is mounted in a folder of another partition, such as /srv or /var. The disk is unmounted, which uncovers
a stray file in its mount point. A host counts as down for a folder that is no longer mounted.

CONTROL=1 has no stray file.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    c.small_disk("srv", "1m")
    for number in range(2):
        disk = f"{c.folder}/srv/disk{number}"
        os.mkdir(disk)
        if not CONTROL:
            open(f"{disk}/NOT_MOUNTED", "w").close()
        c.small_disk(disk, "1m")
        with open(f"{disk}/{number}.su", "w") as file:
            file.write(f"shot{number}\n")
        c.nodes.append(f"a-n{number}")
        c.up(c.nodes[-1], "--export", disk, secret=True)
    c.wait_for_nodes("ada", "a")
    subprocess.run(["umount", "--lazy", "srv/disk1"], check=True)
    done = c.work("ada", "a", "run", "--input", "a:*.su", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)
    if done.returncode == 0:
        return f"exit 0 with {open('out').read().split()} alone"
    assert done.returncode == 3, done.stderr


main(case)
