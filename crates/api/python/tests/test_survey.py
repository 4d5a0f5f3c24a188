"""Surveys that have been indexed. Runs at the site `north` of a lab."""

import os

import gridspan
import numpy
import pytest

SAMPLES = 5
TRACE = numpy.dtype(
    {
        "names": ["tracl", "fldr", "scalco", "sx", "gx", "ns", "dt", "samples"],
        "formats": ["<i4", "<i4", "<i2", "<i4", "<i4", "<u2", "<u2", ("<f4", SAMPLES)],
        "offsets": [0, 8, 70, 72, 80, 114, 116, 240],
    }
)


def write_line(path, shots):
    """Shot N has N traces, a source at 100.5 N, and receivers at 10 N, 10 N - 1 and so on."""
    numbers = numpy.repeat(shots, shots)
    traces = numpy.zeros(len(numbers), TRACE)
    traces["tracl"] = 1 + numpy.arange(len(numbers))
    traces["fldr"], traces["scalco"], traces["sx"] = numbers, -10, 1005 * numbers
    traces["gx"] = numpy.concatenate([10 * (10 * shot - numpy.arange(shot)) for shot in shots])
    traces["ns"], traces["dt"], traces["samples"] = SAMPLES, 4000, numbers[:, None]
    traces.tofile(path)


def shot_numbers(chunk):
    return chunk.array(TRACE)["fldr"][:1]


@pytest.mark.parametrize("local", [False, True])
def test_headers_choose_a_batch_until_the_files_change(local):
    folder = f"survey-{local}"
    os.mkdir(folder)
    write_line(f"{folder}/1.su", [1, 2, 3])
    write_line(f"{folder}/2.su", [4, 5])
    survey = gridspan.Survey(f"{folder}/*.su", split="su:fldr", local=local)
    assert len(survey) == 5
    assert survey.traces().tolist() == [1, 2, 3, 4, 5]
    first = survey.headers(["sx", "GroupX", "tracl"])
    assert first["sx"].tolist() == [100.5, 201, 301.5, 402, 502.5]
    assert first["GroupX"].tolist() == [10, 20, 30, 40, 50]
    assert survey.headers("gx", "min")["gx"].tolist() == [10, 19, 28, 37, 46]
    assert survey.headers("tracl", "max")["tracl"].tolist() == [1, 3, 6, 4, 9]

    job = {"chunks": numpy.flatnonzero(first["sx"] > 300), "reduce": "concat", "dtype": "i4", "local": local}
    assert gridspan.submit(shot_numbers, input=survey, **job).result().tolist() == [3, 4, 5]

    # It has as many bytes and as many shots as before.
    write_line(f"{folder}/1.su", [3, 2, 1])
    with pytest.raises(gridspan.InvalidJob, match="make the `Survey` again"):
        gridspan.submit(shot_numbers, input=survey, **job)
    with pytest.raises(gridspan.InvalidJob, match="make the `Survey` again"):
        survey.headers("sx")
    again = gridspan.Survey(f"{folder}/*.su", split="su:fldr", local=local)
    assert again.headers("fldr")["fldr"].tolist() == [3, 2, 1, 4, 5]
    assert gridspan.submit(shot_numbers, input=again, **job).result().tolist() == [1, 4, 5]


def test_a_lease_lists_its_survey_once_and_computes_no_shot_that_has_changed():
    os.mkdir("leased")
    write_line("leased/1.su", [1, 2])
    write_line("leased/2.su", [3, 4])
    survey = gridspan.Survey("leased/*.su", split="su:fldr")
    job = {"reduce": "concat", "dtype": "i4"}
    with gridspan.lease(slots=1, input=survey, software=False) as lease:
        assert lease.submit(shot_numbers, chunks=[1, 2], **job).result().tolist() == [2, 3]
        write_line("leased/0.su", [5])
        write_line("leased/2.su", [4, 3])
        assert lease.submit(shot_numbers, chunks=[0], **job).result().tolist() == [1]
        for save in (True, False):
            with pytest.raises(gridspan.JobFailed, match=r"2\.su.*changed"):
                lease.submit(shot_numbers, chunks=[2], save=save, **job).result()
    with pytest.raises(gridspan.InvalidJob, match="make the `Survey` again"):
        gridspan.lease(slots=1, input=survey)


def test_a_survey_refuses_what_it_cannot_answer():
    write_line("line.su", [1, 2])
    survey = gridspan.Survey("line.su", split="su:fldr")
    assert gridspan.Survey("line.su", split="file").headers("fldr", "max")["fldr"].tolist() == [2]
    for call, why in [
        (lambda: gridspan.Survey("no-such-*.su", split="su:fldr"), "no-such"),
        (lambda: gridspan.Survey("job:night", split="file"), "files that a site exports"),
        (lambda: gridspan.Survey("line.su", split="bytes:100").headers("sx"), "not whole traces"),
        (lambda: survey.headers("source"), "source"),
        (lambda: survey.headers("sx,sy"), "each by itself"),
        (lambda: survey.headers("241:4"), "trace 1"),
        (lambda: survey.headers([73]), "words"),
        (lambda: survey.headers("sx", "mean"), "of="),
        (lambda: gridspan.submit(shot_numbers, input=survey, split="traces:1", dtype="i4", shape=1), "split"),
        (lambda: gridspan.submit(lambda _: [len(survey)], tasks=1, dtype="i4", shape=1), "stays with its program"),
    ]:
        with pytest.raises(gridspan.InvalidJob, match=why):
            call()
