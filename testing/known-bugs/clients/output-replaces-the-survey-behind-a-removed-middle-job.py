#!/usr/bin/env python3
"""Once the middle job of a chain is removed, an output replaces the input of the first, which is kept. CONTROL=1: none is removed."""
from lib import run_as_user

run_as_user('''
    each = "--split file --reduce concat -- rev"
    done = sh(f"""echo raw >survey && gridspan run --id a -i survey {each} &&
                  gridspan run --id b -i job:a {each} && gridspan run --id c -i job:b {each}""")
    need(done.returncode == 0, done.stderr)
    if not CONTROL: need(sh("gridspan remove b").returncode == 0, "b stays")
    fetched = sh("gridspan fetch c -o survey")
    if open("survey").read().strip() != "raw": defect(f"fetch exits with {fetched.returncode}, and has replaced the survey")
    need("would replace it" in fetched.stderr, fetched.stderr)
''')
