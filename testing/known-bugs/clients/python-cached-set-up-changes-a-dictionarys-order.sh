#!/bin/bash
# A cached set-up drops the top layer of a model. The node drops another, and puts that back at the bottom.
# CONTROL=1: it drops the bottom layer.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools
LAYERS = {"air": 340, "water": 1500, "sand": 2000, "salt": 4500}
@functools.cache
def trim(): del LAYERS[list(LAYERS)[-$CONTROL]]
END
cat >job.py <<END
import solver
def kernel(chunk):
    solver.trim()
    return list(solver.LAYERS.values())
END
same_as_direct "the layers after trim()"; holds
