#!/usr/bin/env python3
"""An OrderedDict's subclass gets its entries before the attributes that `__setitem__` needs. CONTROL=1: it is empty."""
from lib import run

run('''
    import collections
    class Recent(collections.OrderedDict):
        def __init__(self, maxsize=8):
            self.maxsize = maxsize
            super().__init__()
        def __setitem__(self, key, value):
            super().__setitem__(key, value)
            if len(self) > self.maxsize: self.popitem(last=False)
    TABLE = Recent()
    if not CONTROL: TABLE[1] = 2
    def shot(chunk): return [len(TABLE)]
    with lab():
        try: gridspan.submit(shot, tasks=1, dtype="f8", shape=1).result(120)
        except (gridspan.InvalidJob, gridspan.JobFailed, KeyError) as error:
            need('maxsize' in str(error), f"an unrelated failure: {error}")
            defect(f"a sound job fails: {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
''')
