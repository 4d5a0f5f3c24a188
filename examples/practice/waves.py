"""The physics of the practice recipes: straight rays at one velocity, on a grid of 100 x 200 cells that are 10 m apart."""

import numpy

SHAPE, SAMPLES, INTERVAL_S, FILE_HEADER_BYTES = (100, 200), 500, 0.004, 3600
TRACE = numpy.dtype({"names": ["sx", "gx", "samples"], "formats": [">i4", ">i4", (">f4", SAMPLES)], "offsets": [72, 80, 240]})


def compare(reflectivity, shot):
    """The misfit between a SEG-Y shot and the one that this model predicts, and its gradient."""
    depth_m, across_m = numpy.indices(SHAPE) * 10
    misfit, gradient = 0, numpy.zeros(SHAPE, "f4")
    for source_m, receiver_m, recorded in numpy.frombuffer(shot, TRACE, offset=FILE_HEADER_BYTES):
        path_m = numpy.hypot(across_m - source_m, depth_m) + numpy.hypot(across_m - receiver_m, depth_m)
        arrival = numpy.rint(path_m / 2000 / INTERVAL_S).astype(int).clip(max=SAMPLES)
        residual = numpy.bincount(arrival.ravel(), reflectivity.ravel(), SAMPLES + 1)
        residual[:SAMPLES] -= recorded
        residual[SAMPLES] = 0  # What arrives later was not recorded.
        misfit += residual @ residual / 2
        gradient += residual[arrival]
    return misfit, gradient
