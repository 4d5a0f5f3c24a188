#!/usr/bin/env python3
"""Models one long 3D acoustic shot with Devito, on nodes that may be taken away meanwhile.

    long_shot.py [--local] [STEPS]   prints the digest of its records, which is the same however often it is evicted
"""

import argparse
import hashlib
import os
import sys

import gridspan
import numpy as np
from numpy.typing import NDArray

SHAPE, SPACING_M = (160, 160, 120), 10.0
STEP_MS, PEAK_KHZ = 1.0, 0.015
RECEIVERS = 40
# The kernel looks for notice between two calls of the operator.
STEPS_A_CALL = 25


def model_shot(chunk: gridspan.Chunk, steps: int) -> NDArray[np.float32]:
    os.environ["DEVITO_LOGGING"] = "WARNING"
    from devito import Eq, Function, Grid, Operator, SparseTimeFunction, TimeFunction, solve

    extent_m = (np.array(SHAPE) - 1) * SPACING_M
    grid = Grid(SHAPE, tuple(extent_m))
    slowness = Function(name="m", grid=grid)
    slowness.data[:] = np.where(np.arange(SHAPE[2]) < SHAPE[2] // 2, 2.0, 2.6) ** -2
    field = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
    source = SparseTimeFunction(name="s", grid=grid, npoint=1, nt=steps)
    source.coordinates.data[:] = extent_m[0] / 2, extent_m[1] / 2, 4 * SPACING_M
    phase = (np.pi * (PEAK_KHZ * STEP_MS * np.arange(steps) - 1)) ** 2
    source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)
    records = SparseTimeFunction(name="r", grid=grid, npoint=RECEIVERS, nt=steps)
    records.coordinates.data[:] = [(x, extent_m[1] / 2, 2 * SPACING_M) for x in np.linspace(50, 1500, RECEIVERS)]
    wave = Eq(field.forward, solve(slowness * field.dt2 - field.laplace, field.forward))
    advance = Operator([wave, source.inject(field.forward, source * STEP_MS**2 / slowness), records.interpolate(field)])

    step = 0
    if (state := chunk.state) is not None:
        step, field.data[:], records.data[:] = state
    print(f"begins at step {step} at {chunk.site}", file=sys.stderr)
    while step < steps:
        end = min(step + STEPS_A_CALL, steps)
        advance(time_m=step, time_M=end - 1, dt=STEP_MS)
        step = end
        if chunk.notice:
            chunk.save((step, np.array(field.data), np.array(records.data)))
    return np.array(records.data)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--local", action="store_true")
    parser.add_argument("steps", type=int, nargs="?", default=5000)
    arguments = parser.parse_args()
    steps = arguments.steps
    job = gridspan.submit(
        lambda chunk: model_shot(chunk, steps),
        tasks=1,
        dtype="f4",
        shape=(steps, RECEIVERS),
        checkpoint_every="5m",
        local=arguments.local,
    )
    print(job.id, file=sys.stderr)
    result = job.result()
    print(hashlib.sha256(result.tobytes()).hexdigest(), f"largest {abs(result).max():.6g}")
