#!/usr/bin/env python3
"""A function loops over a set. On nodes its order is another, even for integers, whose hashes have no seed.

CONTROL=1: it is a list."""
from lib import run

run('''
    lines = set()
    for line in (7, 15, 23):
        lines.add(line)
    names = {f"well{number}" for number in range(12)}
    if CONTROL:
        lines, names = list(lines), list(names)
    with lab():
        compare("three integers and twelve strings", lambda chunk: [*lines, *(int(it[4:]) for it in names)], "lines|names", dtype="i8")
''')
