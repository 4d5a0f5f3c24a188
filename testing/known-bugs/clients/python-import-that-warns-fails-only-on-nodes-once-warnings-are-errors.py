#!/usr/bin/env python3
"""A program imports a module that warns as it is loaded, and then makes warnings errors. Its function repeats that import,
which does nothing in a direct call. CONTROL=1: warnings stay warnings."""
from lib import run

run('''
    import warnings, sre_constants
    if not CONTROL: warnings.simplefilter("error")
    def function(chunk):
        import sre_constants
        return [sre_constants.SRE_FLAG_ASCII]
    wanted = function(None)
    with lab():
        try: need(gridspan.submit(function, tasks=1, reduce="concat", dtype="i8").result(100).tolist() == wanted, "a wrong result")
        except gridspan.JobFailed as error:
            need("DeprecationWarning" in str(error), error); defect("the job fails for a warning that a direct call does not give")
''')
