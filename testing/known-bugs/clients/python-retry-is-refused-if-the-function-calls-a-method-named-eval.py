#!/usr/bin/env python3
"""With `.eval()` or `.modules()`, any new global of the script makes another job. CONTROL=1: another name."""
from lib import run

run('''
    class Model:
        def eval(self): return [1]
        apply = eval
    shot = (lambda chunk: Model().apply()) if CONTROL else (lambda chunk: Model().eval())
    with lab():
        first = gridspan.submit(shot, id="night", tasks=1, dtype="f8", shape=1).result(120)
        try: gridspan.submit(shot, id="night", tasks=1, dtype="f8", shape=1).result(120)
        except gridspan.InvalidJob as error: defect(f"the same call does not attach: {error}")
''')
