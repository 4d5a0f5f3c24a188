#!/usr/bin/env python3
"""As it is imported, a module runs a command whose output goes to a file in /tmp, where a kernel may write. The local function adds
to a log in the user's folder. CONTROL=1: the output goes to /dev/null."""
from lib import run

run('''
    probe = "/dev/null" if CONTROL else f"/tmp/{os.path.basename(os.path.abspath('..'))}"
    with open("survey.py", "a") as module:
        module.write(f"LOG = {os.path.abspath('log')!r}; os.system('uname -m >{probe}')")
    import survey
    if not CONTROL:
        os.remove(probe)
    try:
        gridspan.submit(survey.solve, tasks=1, dtype="f8", shape=1, local=True).result(100)
    except gridspan.JobFailed as error:
        need("Permission denied" in str(error), error)
        defect(str(error).strip().splitlines()[-1])
    finally:
        if not CONTROL and os.path.exists(probe):
            os.remove(probe)
''', {"survey.py": '''
    import os
    def solve(chunk):
        with open(LOG, "a") as log:
            log.write("done")
        return [1]
'''})
