#!/usr/bin/env python3
"""The program sets `decimal.DefaultContext.prec`, as Python's manual advises for threads. CONTROL=1: it sets that of `getcontext()`."""
from lib import *
def case():
    python_job(f'''
        import decimal
        decimal.{"getcontext()" if CONTROL else "DefaultContext"}.prec = 4
        def shot(chunk): return [float(decimal.Decimal(1) / 3)]
    ''', refusal="decimal")
main(case)
