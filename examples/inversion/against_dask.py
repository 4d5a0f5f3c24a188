"""against_dask.py [ROUNDS]: times the inversion's gradient under Gridspan and under Dask, in turn.

`scripts/inversion --against-dask` runs it, beside an open lab. Dask gets a worker for each of Gridspan's
slots, and its scheduler is at the user's site. Its shots are scattered once, in the first round,
and its results are saved nowhere. Every round has a new model, and every answer is checked.
"""

import contextlib
import json
import os
import statistics
import subprocess
import sys
import time

import numpy as np

import acoustic
import earth

HOME_SITE, PORT, SLOTS_A_SITE = "bergen", 8786, 2
CONTENDERS = ["Gridspan, warm", "Gridspan, leased and unsaved", "Dask, summed by the client", "Dask, summed in a tree", "nothing"]
# What a contender sends after it has answered, such as more copies of a result, counts as its own.
SETTLING_S = 1.5


def compare(velocity, shot):
    return acoustic.compare(velocity, *shot)


def add(*parts):
    return {name: sum(part[name] for part in parts) for name in parts[0]}


def user(scheduler, workers):
    """Runs at the user's site, and computes a gradient for each line of standard input."""
    import distributed
    import gridspan
    import segyio

    import invert

    true, start = earth.models()
    invert.record_survey(true)
    with segyio.open("survey.sgy", ignore_geometry=True) as survey:
        traces = survey.trace.raw[:].reshape(len(earth.SOURCES_M), len(acoustic.X_M), -1)
    shots = list(zip(earth.SOURCES_M, traces))
    dask = distributed.Client(scheduler, timeout=120)
    dask.wait_for_workers(workers)
    print(json.dumps("ready"), flush=True)
    scattered = []

    def gradient(contender, velocity, lease):
        if lease:
            return invert.compare_with_survey(velocity, lease.submit, save=False)
        if contender == "Gridspan, warm":
            return invert.compare_with_survey(velocity)
        if not scattered:
            scattered.extend(dask.scatter(shots))
        parts = dask.map(compare, [dask.scatter(velocity)] * len(shots), scattered, pure=False)
        if contender == "Dask, summed by the client":
            return add(*dask.gather(parts))
        while len(parts) > 1:
            parts = [dask.submit(add, *parts[at : at + 8]) for at in range(0, len(parts), 8)]
        return parts[0].result()

    for contender, seed in map(json.loads, sys.stdin):
        velocity = start + np.random.default_rng(seed).normal(0, 0.005, start.shape).astype("f4")
        with gridspan.lease(slots=workers) if "leased" in contender else contextlib.nullcontext() as lease:
            began = time.time()
            sums = None if contender == "nothing" else gradient(contender, velocity, lease)
            seconds = time.time() - began
        answer = sums and [float(np.linalg.norm(sums[name].astype("f8"))) for name in sorted(sums)]
        print(json.dumps([seconds, answer]), flush=True)


def lab(*words):
    return json.loads(subprocess.check_output(["gridspan", "lab", *words]))


def start(site, host, *words, **streams):
    """The lab ends it, when it goes down."""
    place = ["gridspan", "lab", "exec", site, *(["--host", host] if host else []), "--"]
    variables = ["OMP_NUM_THREADS=1", f"PYTHONPATH={os.path.dirname(os.path.abspath(__file__))}"]
    quiet = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return subprocess.Popen([*place, "env", *variables, sys.executable, *words], **(streams or quiet))


def main(rounds):
    hosts = lab("hosts")
    login = next(it["address"] for it in hosts if (it["site"], it["name"]) == (HOME_SITE, "login"))
    scheduler, workers = f"tcp://{login}:{PORT}", [it for it in hosts if it["name"] == "host0"] * SLOTS_A_SITE
    start(HOME_SITE, None, "-m", "dask", "scheduler", f"--host={login}", f"--port={PORT}", "--no-dashboard")
    for host in workers:
        options = [f"--host={host['address']}", "--nthreads=1", "--no-nanny", "--no-dashboard", "--memory-limit=0"]
        start(host["site"], "host0", "-m", "dask", "worker", scheduler, *options)
    program = f"import against_dask; against_dask.user({scheduler!r}, {len(workers)})"
    client = start(HOME_SITE, None, "-c", program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    json.loads(client.stdout.readline())

    def run(contender, seed):
        before = sum(link["bytes"] for link in lab("bytes"))
        print(json.dumps([contender, seed]), file=client.stdin, flush=True)
        seconds, answer = json.loads(client.stdout.readline())
        time.sleep(SETTLING_S)
        return seconds, (sum(link["bytes"] for link in lab("bytes")) - before) / 1e6, answer

    print(f"\n{'seconds, and MB over all links':30}", *(f"{name:>28}" for name in CONTENDERS))
    table = []
    for number in range(rounds + 1):
        seed = int.from_bytes(os.urandom(4), "little")
        table.append([run(contender, seed) for contender in CONTENDERS])
        answers = [answer for *_, answer in table[-1] if answer]
        assert np.allclose(answers, answers[0], rtol=1e-4, atol=0), f"the answers differ: {answers}"
        row(f"iteration {number}" if number else "first, with start-up and shots", table[-1])
    for name, statistic in [("best", min), ("median", statistics.median), ("worst", max)]:
        columns = zip(*table[1:])
        row(name, [[statistic(run[figure] for run in runs) for figure in (0, 1)] for runs in columns])


def row(name, cells):
    print(f"{name:30}", *(f"{cell[0]:14.2f} s {cell[1]:8.1f} MB" for cell in cells), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 10)
