#!/usr/bin/env python3
"""An installed package's `make_reproducible(7)` seeds Python's generator, from which the function draws. CONTROL=1: a comment has the word seed."""
from lib import *
def case():
    python_job(f'''
        import toolkit
        from random import random
        toolkit.make_reproducible(7) {"# seed" if CONTROL else ""}
        def shot(chunk): return [random()]
    ''', packages={"toolkit": '''
        import random
        def make_reproducible(number): random.seed(number)
    '''}, refusal="random")
main(case)
