#!/usr/bin/env python3
"""A script with an id is run again from a shell that exports PIP_REQUIRE_VIRTUALENV, as a login does and cron does not.
Nothing in the job uses pip. CONTROL=1: the variable has another name."""
from lib import run_as_user

run_as_user('''
    name = "OUR_REQUIRE_VIRTUALENV" if CONTROL else "PIP_REQUIRE_VIRTUALENV"
    first = sh(f"{sys.executable} night.py")
    need(first.stdout == "[2]\\n", first.stderr)
    again = sh(f"{name}=true {sys.executable} night.py")
    if again.stdout != first.stdout:
        defect(again.stderr.strip().splitlines()[-1])
''', {"night.py": '''
    import gridspan
    print(gridspan.submit(lambda chunk: [1], tasks=2, dtype="i8", shape=1, id="night").result())
'''})
