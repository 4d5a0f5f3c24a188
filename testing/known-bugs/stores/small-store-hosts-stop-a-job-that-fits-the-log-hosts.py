#!/usr/bin/env python3
"""No fault. The log hosts have room for eleven times a result, and the store hosts, as when they are filling up, for under twice.
The job is accepted, and must end. CONTROL=1: there are no store hosts."""
from lib import *

KERNEL = "import sys; sys.stdout.buffer.write(sys.stdin.buffer.read() * (32 << 20))"


def case():
    c = WithStores(log_mb=400, stores=[] if CONTROL else ["a-s0", "b-s0", "c-s0"], store_mb=60)
    open("surveys/in", "wb").write(bytes(range(8)))
    c.ada("submit", "--id", "night", "-i", os.path.abspath("surveys/in"), "--split", "bytes:1", "--reduce", "sum:i64", "--cells", 8 << 19,
          "--", "python3", "-c", KERNEL)
    done = c.ada("wait", "night", check=False, limit=90)
    if done.returncode:
        free = [shutil.disk_usage(c.data(host)).free // MB for host in c.replicas]
        said = " ".join(c.ada("status", "night").stdout.split())
        if "room" not in said + done.stderr:
            raise SetupFailed(said + done.stderr)
        return f"a job with a result of 32 MB has no result after 90 s (wait: {done.returncode}), while the log hosts have {free} MB free: {said}"
    return c.fetches("ada", "a", "night", hashlib.sha256(bytes([28]) * 32 * MB).hexdigest())


main(case)
