#!/usr/bin/env python3
"""The nodes of the user's site die one after the other. The other sites compute a job in a second, and have nodes that
could confirm what was read. The closing check waits for the dead ones instead. CONTROL=1: they die at one instant."""
from lib import *

def case():
    with Lab(topology()) as lab:
        kernel = lab.program("migrate.py", "#!/usr/bin/python3\nimport json\nprint(json.dumps(1))\n")
        for fraction in [1.0] if CONTROL else [.5, 1.0]: lab.event(do="kill", what="nodes", site="a", fraction=fraction); time.sleep(3)
        lab.must("a", "submit", "--id", "image", "--tasks", 6, "--reduce", "concat", "--", kernel)
        if lab.at("a", "wait", "image", t=75).returncode:
            return f"after 75 s: {lab.must('a', 'status', 'image').stdout.splitlines()[-1]}"

main(case)
