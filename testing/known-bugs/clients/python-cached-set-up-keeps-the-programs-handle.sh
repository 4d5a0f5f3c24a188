#!/bin/bash
# A model loads itself into a library in a cached method, and keeps the handle. The node loads it again, and then puts the program's handle back,
# which there is another model's. CONTROL=1: the function loads the models in the program's order.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools, os
def load(velocity):
    # A list in an installed module stands for a compiled library's table.
    vars(os).setdefault("loaded", []).append(velocity)
    return len(os.loaded) - 1
class Model:
    def __init__(self, velocity): self.given = velocity
    @functools.cache
    def prepare(self): self.handle = load(self.given)
    def velocity(self):
        self.prepare()
        return os.loaded[self.handle]
END
cat >job.py <<END
import solver
water, salt = solver.Model(1500), solver.Model(4500)
water.prepare(), salt.prepare()
def kernel(chunk):
    for model in (water, salt) if CONTROL else (salt, water): model.prepare()
    return [water.velocity(), salt.velocity()]
END
same_as_direct "the velocities of water and salt"; holds
