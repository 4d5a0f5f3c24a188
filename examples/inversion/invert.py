#!/usr/bin/env python3
"""invert.py [ITERATIONS]: full-waveform inversion by L-BFGS, with one Gridspan job for each gradient.

It writes survey.sgy and inversion.png in the working folder, which the site must export.
"""

import sys
import time

import gridspan
import numpy as np
import scipy.optimize

import acoustic
import earth
from acoustic import SHAPE


def record_survey(velocity):
    def shot(chunk):
        return acoustic.record(chunk.arrays["vp"], earth.SOURCES_M[chunk.number])

    job = gridspan.submit(shot, tasks=len(earth.SOURCES_M), broadcast={"vp": velocity}, reduce="concat",
                          dtype="f4", shape=(-1, SHAPE[0], acoustic.STEPS))
    earth.write_survey("survey.sgy", job.result())


def compare_with_survey(velocity, submit=gridspan.submit, **more):
    def shot(chunk):
        return acoustic.compare(chunk.arrays["vp"], *earth.read_shot(chunk.path))

    results = {"misfit": "f8", "gradient": ("f4", SHAPE), "illumination": ("f4", SHAPE)}
    return submit(shot, input="survey.sgy", split="segy:fldr", broadcast={"vp": velocity},
                  results=results, warm=True, **more).result()


def invert(start, iterations):
    first = compare_with_survey(start)
    # The unknowns are scaled so that dimly lit cells move as readily as bright ones. The water is known.
    scale = (first["illumination"].astype("f8") / first["illumination"].max() + 1e-3) ** -0.5
    scale[:, : earth.WATER_CELLS] = 0

    def velocity(unknowns):
        return (start + 0.1 * scale * unknowns.reshape(SHAPE)).clip(1.4, 4.5).astype("f4")

    def misfit(unknowns):
        began, step = time.time(), compare_with_survey(velocity(unknowns))
        print(f"misfit {step['misfit'] / first['misfit']:.4f} after {time.time() - began:.1f} s", flush=True)
        return step["misfit"] / first["misfit"], (0.1 * scale * step["gradient"]).ravel() / first["misfit"]

    found = scipy.optimize.minimize(misfit, np.zeros(start.size), jac=True, method="L-BFGS-B",
                                    options={"maxiter": iterations})
    return velocity(found.x)


if __name__ == "__main__":
    true, start = earth.models()
    record_survey(true)
    recovered = invert(start, int(sys.argv[1]) if sys.argv[1:] else 30)
    earth.draw("inversion.png", {"True": true, "Starting": start, "Recovered": recovered})
    before, after = (np.sqrt(np.mean((it - true) ** 2)) * 1e3 for it in (start, recovered))
    print(f"The velocities' error has gone from {before:.0f} to {after:.0f} m/s.")
    sys.exit(0 if after < before else "The inversion has not improved the model.")
