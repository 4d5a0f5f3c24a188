"""Checkpoints within a chunk, and jobs that stop at their first failures."""

import signal
import time

import gridspan
import numpy
import pytest


def saves_and_dies(chunk):
    """Only an attempt that finds a state returns anything."""
    if (state := chunk.state) is not None:
        return state["field"]
    while not chunk.notice:
        time.sleep(0.01)
    chunk.save({"field": numpy.full(3, chunk.number + 1)})
    raise SystemExit("the node is gone")


def test_a_chunk_finds_its_own_state_in_its_next_attempt():
    job = gridspan.submit(saves_and_dies, tasks=2, dtype="i8", reduce="concat", checkpoint_every=0.1)
    assert job.result().tolist() == [1, 1, 1, 2, 2, 2]


@pytest.mark.parametrize("local", [False, True])
@pytest.mark.parametrize("options", [{}, {"checkpoint_signal": signal.SIGUSR2}])
def test_a_chunk_begins_with_no_state_and_no_notice(options, local):
    def function(chunk):
        fresh = chunk.state is None and not chunk.notice
        chunk.save("done")
        return [int(fresh), int(chunk.state == "done")]

    job = gridspan.submit(function, tasks=6, dtype="i8", shape=2, local=local, **options)
    assert job.result().tolist() == [6, 6 if options else 0]


def test_max_failures_names_the_first_failure():
    job = gridspan.submit(lambda chunk: [1 // 0], tasks=2, dtype="i8", shape=1, max_failures=1)
    with pytest.raises(gridspan.JobFailed, match=r"(?s)--max-failures 1.*ZeroDivisionError"):
        job.result()
