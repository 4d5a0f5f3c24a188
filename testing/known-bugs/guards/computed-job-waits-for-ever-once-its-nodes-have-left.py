#!/usr/bin/env python3
"""Only site b computes, on nodes that it gets on demand. The kernel reads an installed model. The allocation is cancelled after
the last chunk, while its node is reading the model for the closing check. CONTROL=1: it is cancelled before the first chunk counts."""
from lib import *


def case():
    table = write("apps/model", "1\n")
    os.truncate(table, 4 << 30)
    c = Consortium({site: (1, 1, 0) for site in "abc"}, node=f', readable = ["{os.path.dirname(table)}"]')
    batch = c.folder + "/batch"
    os.makedirs(batch + "/queue")
    write(batch + "/node", f'#!/bin/bash\nexport GRIDSPAN_HOME={batch}/$1/home\ngridspan join - <<<"$GRIDSPAN_INVITATION"\n'
          f'gridspan node --data {batch}/$1/data --cores 2 --time-limit 1h $GRIDSPAN_NODE_OPTIONS &\necho $! >{batch}/pid; wait; rm {batch}/queue/$1\n', 0o755)
    write(batch + "/submit", f"#!/bin/bash\ntouch {batch}/queue/$$\nsetsid {batch}/node $$ >{batch}/$$.log 2>&1 </dev/null &\n", 0o755)
    c.policy("b-g0", f'[[allow]]\n[[allocation]]\nname = "cpu"\nsubmit = "{batch}/submit"\nlist = "ls {batch}/queue"\nmax = 1\ncores = 2\n')
    kernel = f"head -c 2 $MODEL; touch {c.gates}/$GRIDSPAN_CHUNK"
    job = ["submit", "--id", "night", "--tasks", 2, "--reduce", "concat", "-x", f"MODEL={table}", "--", "sh", "-ec", kernel]
    until("the job is accepted", lambda: c.work("ada@a", *job, check=False).returncode == 0)
    require(within(60, lambda: os.listdir(c.gates), .02), "no chunk begins")
    node = int(read(batch + "/pid"))
    if not CONTROL:
        require(within(60, lambda: c.status("ada@a", "night").get("computed") == 2, .02), "the chunks are not computed")
        require(within(10, lambda: table in map(os.path.realpath, glob.glob(f"/proc/{node}/fd/*")), .02), "no closing check begins")
    os.kill(node, signal.SIGTERM)
    if not within(70, lambda: c.status("ada@a", "night").get("state") == "done"):
        why = c.status("ada@a", "night").get("waiting_for")
        require("no node is there to confirm" in str(why) and not os.listdir(batch + "/queue"), f"it waits for something else: {why}")
        return f"70 s later the job waits, and no allocation is asked for: {why}"


main(case)
