"""Run a function over the chunks of large files, on clusters joined by slow links.

>>> def histogram(chunk):
...     return numpy.bincount(chunk.array("u1"), minlength=256)
>>> future = gridspan.submit(histogram, input="*.bin", split="bytes:4MB", dtype="i8", shape=256)
>>> counts = future.result()
"""

from ._crop import Crop
from ._errors import (
    GridspanError,
    IncompleteResult,
    InvalidJob,
    JobFailed,
    LabError,
    OutcomeUnknown,
    Refused,
)
from ._executor import Executor
from ._future import Future
from ._jobs import attach, fetch_partial, fetch_range, remove, resume, submit
from ._kernel import Chunk, chunks, next_job
from ._lab import Lab
from ._lease import Lease, lease
from ._map import map
from ._native import checkpoint
from ._results import Result
from ._survey import Survey

__all__ = [
    "Chunk",
    "Crop",
    "Executor",
    "Future",
    "GridspanError",
    "IncompleteResult",
    "InvalidJob",
    "JobFailed",
    "Lab",
    "LabError",
    "Lease",
    "OutcomeUnknown",
    "Refused",
    "Result",
    "Survey",
    "attach",
    "checkpoint",
    "chunks",
    "fetch_partial",
    "fetch_range",
    "lease",
    "map",
    "next_job",
    "remove",
    "resume",
    "submit",
]
