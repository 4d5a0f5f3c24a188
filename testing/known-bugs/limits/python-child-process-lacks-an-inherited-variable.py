#!/usr/bin/env python3
"""The shell has exported TIME_STYLE, and the function starts `ls`. CONTROL=1: the command names the variable, and is rightly refused."""
from lib import *
def case():
    python_job(f'''
        def shot(chunk): return [float(subprocess.check_output("{'TIME_STYLE=$TIME_STYLE ' * CONTROL}ls -ld / | wc -w", shell=True))]
    ''', env={"TIME_STYLE": "long-iso"}, refusal="TIME_STYLE")
main(case)
