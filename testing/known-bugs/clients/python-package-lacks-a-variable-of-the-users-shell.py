#!/usr/bin/env python3
"""The shell has exported a package's setting, as DEVITO_OPT is for Devito. The package reads it as it is imported.
CONTROL=1: the script sets it, and is rightly refused."""
from lib import CONTROL, run

run(f'''
    {"os.environ['STENCILS_ORDER'] = '8'" * CONTROL}
    sys.path.insert(0, os.path.abspath("site-packages"))
    import stencils
    with lab():
        compare("a package's variable", lambda chunk: stencils.solve(), "STENCILS_ORDER")
''', {"site-packages/stencils.py": '''
    import os
    configuration = {"order": int(os.environ.get("STENCILS_ORDER", "2"))}
    def solve():
        return [configuration["order"]]
'''}, {} if CONTROL else {"STENCILS_ORDER": "8"})
