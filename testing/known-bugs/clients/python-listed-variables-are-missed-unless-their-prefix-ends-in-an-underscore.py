#!/usr/bin/env python3
"""A function adds up the inherited variables GAIN1, GAIN2 and so on. CONTROL=1: they are GAIN_1 and GAIN_2."""
from lib import *
PREFIX = "GAIN_" if CONTROL else "GAIN"
run(f'''
    def shot(chunk): return [sum(float(value) for name, value in os.environ.items() if name.startswith("{PREFIX}"))]
    with lab(): compare("variables are missed with no refusal", shot, "GAIN")
''', env={PREFIX + "1": "2", PREFIX + "2": "3"})
