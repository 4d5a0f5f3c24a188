#!/usr/bin/env python3
"""A survey lies on a node's own disk, and the gateway has a folder of the same path. Bob stages it. Its owner then bars him and sets `keep = false`.
CONTROL=1: both hosts share the disk."""
from lib import *


def case():
    c = Consortium()
    data, disk = os.urandom(6 * 8192), "surveys" if CONTROL else "nodes-disk"
    write(f"{disk}/survey.bin", data)
    join = f"gridspan up laptop/secrets/a.secret --host a-n1 --folder a-n1 --export {c.surveys}"
    subprocess.run(["unshare", "-mu", "sh", "-c", f"hostname a-n1 && mount --bind {disk} surveys && {join}"], check=True, stdout=subprocess.DEVNULL)
    files = ["--input", f"a:{c.surveys}/survey.bin", "--split", "bytes:8192"]
    until("the survey is staged", lambda: c.work("bob@b", "stage", "--name", "mine", *files, check=False).returncode == 0)
    write(f"{disk}/gridspan-export.toml", 'users = ["ada"]\nkeep = false\n')
    copy = lambda *source: c.work("bob@b", "run", *source, "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    refused = copy(*files)
    require(refused.returncode == 3 and "bob" in refused.stderr, f"the rule is not in force: {refused}")
    within(40, lambda: not any(c.cached(site, data[:64]) for site in "bc"))
    if copy("--input", "stage:mine").returncode == 0 and read("copy") == data:
        return "40 s after he was barred and the survey was withdrawn, a user reads all of it through his stage"


main(case)
