#!/usr/bin/env python3
"""A function adds up the inherited variables GAIN1, GAIN2 and so on, which another function picks. CONTROL=1: it picks them by their prefix."""
from lib import *
PREFIX = "GAIN"
run(f'''
    def is_gain(name): return "gain" in name.lower()
    def shot(chunk): return [sum(float(value) for name, value in os.environ.items() if {'name.startswith("GAIN")' if CONTROL else "is_gain(name)"})]
    with lab(): compare("variables are missed with no refusal", shot, "GAIN")
''', env={PREFIX + "1": "2", PREFIX + "2": "3"})
