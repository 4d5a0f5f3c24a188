#!/usr/bin/env python3
"""What is computed from `broadcast_to` or `meshgrid(copy=False)` lies transposed in memory. CONTROL=1: copies."""
from lib import run

run('''
    import ctypes
    X, Y = numpy.meshgrid([1.0, 2.0], [3.0, 4.0, 5.0], copy=CONTROL)
    def shot(chunk):
        model = X * 2
        return ctypes.string_at(model.ctypes.data, model.nbytes)
    with lab(): compare("the cells that compiled code sees", shot, "`X`")
''')
