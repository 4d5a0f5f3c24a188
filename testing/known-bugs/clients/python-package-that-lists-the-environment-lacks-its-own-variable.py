#!/usr/bin/env python3
"""The shell has exported a package's setting. The package picks its variables from a listing, as Numba and Dask do.
CONTROL=1: it asks by name, and the job is rightly refused."""
from lib import CONTROL, run

run('''
    sys.path.insert(0, os.path.abspath("site-packages"))
    import stencils
    with lab():
        compare("a package's variable", lambda chunk: stencils.solve(), "STENCILS_ORDER")
''', {"site-packages/stencils.py": f'''
    import os
    given = {"os.environ" if CONTROL else "{name: value for name, value in os.environ.items() if name.startswith('STENCILS_')}"}
    configuration = dict(order=int(given.get("STENCILS_ORDER", "2")))
    def solve():
        return [configuration["order"]]
'''}, {"STENCILS_ORDER": "8"})
