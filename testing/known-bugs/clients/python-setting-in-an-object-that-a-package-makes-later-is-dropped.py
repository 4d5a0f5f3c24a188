#!/usr/bin/env python3
"""An installed package keeps its settings in a table that it makes at their first use, as scikit-learn does.
CONTROL=1: its import makes the table."""
from lib import CONTROL, run

run('''
    sys.path.insert(0, os.path.abspath("site-packages"))
    import stencils
    stencils.settings().update(order=8)
    with lab():
        compare("a package's setting", lambda chunk: [stencils.settings()["order"]], "stencils")
''', {"site-packages/stencils.py": f'''
    import threading
    _local = threading.local()
    def settings():
        if not hasattr(_local, "table"):
            _local.table = {{"order": 2}}
        return _local.table
    {"settings()" if CONTROL else ""}
'''})
