#!/usr/bin/env python3
"""Reverse-time migration of a 2D acoustic survey with Devito. Each shot needs only the model around it.

    rtm.py record SURVEY.sgy VELOCITY.bin BOXES   makes a survey, a smooth model, and each shot's box of it
    rtm.py migrate BOX.bin                        migrates the shot on standard input, and writes a window
    rtm.py edit VELOCITY.bin                      changes the model near the end of the line
    rtm.py check IMAGE.bin                        fails unless the reflectors are where the earth has them
"""

import os
import sys

import numpy as np

SHAPE, SPACING_M, BORDER = (601, 121), 10.0, 40
# A shot and its receivers lie within this part of the model.
BOX = (201, SHAPE[1])
STEPS, STEP_MS, PEAK_KHZ = 1100, 1.4, 0.018
SHOTS = 48
X_M = np.arange(SHAPE[0]) * SPACING_M
SURFACE_M = 2 * SPACING_M

# The depth of each reflector along the line, and how much faster the rock below it is, in km/s.
REFLECTORS = [(np.full_like(X_M, 400.0), 0.1), (650 + 0.03 * X_M, 0.15)]
TOLERANCE_M = 20.0


def earth():
    depth = np.arange(SHAPE[1]) * SPACING_M
    return 2.0 + sum(step * (depth >= top[:, None]) for top, step in REFLECTORS)


class Waves:
    """Propagates a shot forwards and its records backwards, on as many threads as OpenMP is given."""

    def __init__(self):
        from devito import Eq, Function, Grid, Operator, SparseTimeFunction, TimeFunction, solve

        shape = np.add(BOX, 2 * BORDER)
        grid = Grid(tuple(shape), tuple((shape - 1) * SPACING_M), (-BORDER * SPACING_M,) * 2)
        self.slowness, damping, self.image = (Function(name=it, grid=grid) for it in ("m", "d", "i"))
        damping.data[:] = 0.03 * np.pad(np.zeros(BOX), BORDER, "linear_ramp", end_values=1) ** 2
        self.down = TimeFunction(name="u", grid=grid, time_order=2, space_order=8, save=STEPS)
        up = TimeFunction(name="v", grid=grid, time_order=2, space_order=8)
        self.source = SparseTimeFunction(name="s", grid=grid, npoint=1, nt=STEPS)
        phase = (np.pi * (PEAK_KHZ * STEP_MS * np.arange(STEPS) - 1)) ** 2
        self.source.data[:, 0] = (1 - 2 * phase) * np.exp(-phase)
        # Three cells apart, so that no two threads add to one cell, in an order that could vary.
        self.records = SparseTimeFunction(name="r", grid=grid, npoint=len(X_M[: BOX[0] : 3]), nt=STEPS)
        self.records.coordinates.data[:] = [(x, SURFACE_M) for x in X_M[: BOX[0] : 3]]

        def step(field, to, drag, source):
            equation = self.slowness * field.dt2 - field.laplace + damping * drag
            return [Eq(to, solve(equation, to)), source.inject(to, source * STEP_MS**2 / self.slowness)]

        down, options = self.down, {"language": "openmp"}
        forward = step(down, down.forward, down.dt, self.source)
        self.forward = Operator([*forward, self.records.interpolate(down)], **options)
        backward = step(up, up.backward, up.dt.T, self.records)
        self.backward = Operator([*backward, Eq(self.image, self.image - down.dt2 * up)], **options)

    def shoot(self, velocity, x_m):
        """`velocity` is a box of the model, and `x_m` counts from its start."""
        self.slowness.data[:] = np.pad(velocity, BORDER, "edge") ** -2
        self.source.coordinates.data[:] = x_m, SURFACE_M
        self.down.data[:] = self.records.data[:] = 0
        self.forward(dt=STEP_MS)
        return np.array(self.records.data)


def record(survey, model, boxes):
    import segyio

    waves, true = Waves(), earth()
    padded = np.pad(true, [(0, 0), (15, 15)], "edge")
    smooth = np.apply_along_axis(np.convolve, 1, padded, np.hanning(31) / 15, "valid")
    smooth.astype("<f4").tofile(model)
    layout = segyio.spec()
    layout.format, layout.samples = 5, np.arange(STEPS) * STEP_MS
    layout.tracecount = SHOTS * waves.records.npoint
    with segyio.create(survey, layout) as file, open(boxes, "w") as lines:
        for shot, x_m in enumerate(np.linspace(100, X_M[-1] - 100, SHOTS).round(-1)):
            first = int(np.clip(x_m / SPACING_M - BOX[0] // 2, 0, SHAPE[0] - BOX[0]))
            box, in_box_m = slice(first, first + BOX[0]), x_m - X_M[first]
            print(f"{box.start}:{box.stop},0:{BOX[1]}", file=lines)
            reflections = waves.shoot(true[box], in_box_m) - waves.shoot(smooth[box], in_box_m)
            for at, trace in enumerate(reflections.T, shot * waves.records.npoint):
                file.header[at] = {segyio.su.fldr: shot + 1, segyio.su.sx: int(x_m)}
                file.trace[at] = np.ascontiguousarray(trace)
    print(SHAPE[0] * SHAPE[1])


def migrate(model):
    import segyio

    with segyio.open("/dev/stdin", ignore_geometry=True) as file:
        x_m, reflections = file.header[0][segyio.su.sx], file.trace.raw[:].T
    waves = Waves()
    first = int(os.environ["GRIDSPAN_CROP_model"].split(":")[0])
    waves.shoot(np.fromfile(model, "<f4").reshape(BOX), x_m - X_M[first])
    waves.records.data[:] = reflections
    waves.backward(dt=STEP_MS)
    threads = waves.backward.arguments(dt=STEP_MS)["nthreads"]
    print(f"shot at {x_m} m on {threads} threads", file=sys.stderr)
    assert threads == int(os.environ["OMP_NUM_THREADS"]) <= len(os.listdir("/proc/self/task"))
    image = np.array(waves.image.data[BORDER:-BORDER, BORDER:-BORDER], "<f4")
    sys.stdout.buffer.write(np.array([first * SHAPE[1], image.size], "<u8").tobytes() + image.tobytes())


def edit(model):
    velocity = np.fromfile(model, "<f4").reshape(SHAPE)
    velocity[-30:-10, 50:60] *= 1.02
    velocity.tofile(model)


def check(path):
    # The image is of the change in slowness, so it falls most steeply at a reflector.
    fall = -np.diff(np.fromfile(path, "<f4").reshape(SHAPE), axis=1)
    depth = (np.arange(fall.shape[1]) + 0.5) * SPACING_M
    for number, (top, _) in enumerate(REFLECTORS, 1):
        near = np.where(abs(depth - top[:, None]) <= 140, fall, -np.inf)
        error_m = abs(depth[near.argmax(axis=1)] - top)[60:-60].max()
        print(f"reflector {number} is off by {error_m:.0f} m at most")
        if not error_m <= TOLERANCE_M:
            sys.exit(f"that is over {TOLERANCE_M:.0f} m")


if __name__ == "__main__":
    os.environ.setdefault("DEVITO_LOGGING", "WARNING")
    {"record": record, "migrate": migrate, "edit": edit, "check": check}[sys.argv[1]](*sys.argv[2:])
