#!/usr/bin/env python3
"""The nodes of the user's site die one after the other. The other sites compute a job in a second, and have nodes that
could confirm what was read. The closing check waits for the dead ones instead. CONTROL=1: they die at one instant."""
from lib import *

def case():
    with Lab(topology()) as lab:
        kernel = lab.program("migrate.py", "#!/usr/bin/python3\nimport json\nprint(json.dumps(1))\n")
        nodes = lambda: next((site["nodes"] for site in lab.status("a").get("sites", []) if site["site"] == "a"), None)
        if not CONTROL:
            # A departure is noticed by a kind of node, so the one that stays has a smaller disk.
            lab.shrink("a", "host1", "1g"); time.sleep(5); need(until(lambda: nodes() == 2, 40), "the node did not come back")
            for pid in lab.pids("a", "host0"): os.kill(pid, signal.SIGSTOP)
            need(until(lambda: nodes() == 1, 40), "the larger node is still counted"); time.sleep(3)
        lab.event(do="kill", what="nodes", site="a", fraction=1.0); time.sleep(3)
        lab.must("a", "submit", "--id", "image", "--tasks", 6, "--reduce", "concat", "--", kernel)
        if lab.at("a", "wait", "image", t=75).returncode:
            return f"after 75 s: {lab.must('a', 'status', 'image').stdout.splitlines()[-1]}"

main(case)
