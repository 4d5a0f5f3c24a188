#!/usr/bin/env python3
"""A job fails on its last shot, and "keeps the chunks that it had finished, on the replicas, until you remove it". The operator then moves
each replica to a new host as docs/guide/operating.md says: the successor first, then `dismiss`, which returns when the others have its results.
No fault occurs. `fetch --partial` must still give the finished chunks.

CONTROL=1 restarts each replica instead.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    open("surveys/shots", "w").write("".join(f"{i:07}\n" for i in range(24)))
    kernel = ["sh", "-c", 'read shot; [ $shot != 0000023 ] || { sleep 1; exit 1; }; echo $shot']
    c.work("ada", "a", "run", "--id", "night", "--input", f"{c.folder}/surveys/shots", "--split", "bytes:8", "--reduce", "concat", "--output", "night", "--", *kernel, check=False)

    def partial():
        done = c.work("ada", "a", "fetch", "night", "--partial", "--output", "so-far", check=False)
        got = len(open("so-far").readlines()) if os.path.exists("so-far") else 0
        subprocess.run(["rm", "-f", "so-far"])
        return got, done
    until("23 chunks are kept", lambda: partial()[0] == 23)
    time.sleep(3)
    for site in "abc":
        if CONTROL:
            c.down(f"{site}-r0")
            c.up(f"{site}-r0")
        else:
            c.list_replica(f"{site}-r1")
            c.init()
            c.up(f"{site}-r1", secret=True)
            until("four vote", lambda: "All 4" in c.all_vote().stdout)
            time.sleep(3)
            c.order("a-g0", "dismiss", f"{site}/replica/r0", root=True)
            c.down(f"{site}-r0")
            del c.replicas[f"{site}-r0"]
        c.all_vote()
        got, done = partial()
        if got < 23:
            return f"after {site}'s replica was moved, {got} of the 23 finished chunks are left; `fetch --partial` exits {done.returncode}: {done.stderr.strip()[-300:]}"


main(case)
