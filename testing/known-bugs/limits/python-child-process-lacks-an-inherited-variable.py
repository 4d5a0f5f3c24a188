#!/usr/bin/env python3
"""The shell has exported TZ, and the function starts `date`. CONTROL=1: the command names the variable, and is rightly refused."""
from lib import *
def case():
    python_job(f'''
        def shot(chunk): return [float(subprocess.check_output("{'TZ=$TZ ' * CONTROL}date -d @0 +%H", shell=True))]
    ''', env={"TZ": "JST-9"}, refusal="TZ")
main(case)
