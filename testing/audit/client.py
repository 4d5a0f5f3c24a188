"""Does what `gridspan run ... -- cat` does, with its exit codes, but through the Python package."""

import argparse
import sys
import time
from pathlib import Path

import gridspan
import numpy

CODES = {gridspan.JobFailed: 1, gridspan.InvalidJob: 2, gridspan.Refused: 3, gridspan.OutcomeUnknown: 4}
WINDOW_HEAD_BYTES = 16
STEPS_DIFFER = 9

parser = argparse.ArgumentParser()
for option in ("--id", "--input", "--split", "--reduce", "--output"):
    parser.add_argument(option)
parser.add_argument("--cells", type=int)
for flag in ("--windows", "--local", "--lease"):
    parser.add_argument(flag, action="store_true")
job = parser.parse_args(sys.argv[2 : sys.argv.index("--")])
operator, _, cell = job.reduce.partition(":")
dtype = f"{cell[0]}{int(cell[1:]) // 8}" if cell else "u1"


def copy(chunk):
    time.sleep(0.1)
    if not job.windows:
        return chunk.array(dtype)
    first = int.from_bytes(chunk.data[:8], "little")
    return [(first, numpy.frombuffer(chunk.data[WINDOW_HEAD_BYTES:], dtype))]


def copy_or_blank(chunk):
    output = copy(chunk)
    if chunk.arrays["copies"][0]:
        return output
    return [(output[0][0], numpy.zeros_like(output[0][1]))] if job.windows else numpy.zeros_like(output)


def run_steps(**options):
    """Every other step gives zeros, so that nothing of one can pass for the next one's."""
    with gridspan.lease(slots=4) as lease:
        steps = [
            lease.submit(copy_or_blank, broadcast={"copies": numpy.array([copies])}, save=False, **options).result()
            for copies in (1, 0, 1, 0, 1)
        ]
    if len({step.tobytes() for step in steps[::2]}) > 1 or any(step.any() for step in steps[1::2]):
        sys.exit(STEPS_DIFFER)
    return steps[-1]


try:
    options = dict(input=job.input, split=job.split, windows=job.windows, reduce=operator, dtype=dtype, shape=job.cells)
    if job.lease:
        result = run_steps(**options)
    else:
        result = gridspan.submit(copy, id=job.id, local=job.local, **options).result()
except tuple(CODES) as error:
    print(error, file=sys.stderr)
    sys.exit(CODES[type(error)])
draft = Path(f"{job.output}.draft")
draft.write_bytes(result.tobytes())
draft.rename(job.output)
