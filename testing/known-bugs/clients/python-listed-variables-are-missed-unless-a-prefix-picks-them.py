#!/usr/bin/env python3
"""A function adds up the inherited variables GAIN1, GAIN2 and so on. CONTROL=1: it picks them by their prefix."""
from lib import *
PREFIX = "GAIN"
run(f'''
    def shot(chunk): return [sum(float(value) for name, value in os.environ.items() if {'name.startswith("GAIN")' if CONTROL else '"gain" in name.lower()'})]
    with lab(): compare("variables are missed with no refusal", shot, "GAIN")
''', env={PREFIX + "1": "2", PREFIX + "2": "3"})
