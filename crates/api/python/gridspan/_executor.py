"""Runs Python calls on the nodes, in batches that are jobs."""

import concurrent.futures
import math
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType
from typing import Any, Literal

from . import _calls, _jobs
from ._by_name import Named
from ._code import Code
from ._crop import Crop
from ._errors import GridspanError, IncompleteResult, InvalidJob, JobFailed, argument
from ._future import Future
from ._kernel import Task
from ._lab import Lab
from ._modes import Modes
from ._results import PathName

# A batch is submitted once no call has joined it for so long, or once it is so old.
_QUIET_S, _OLDEST_S = 0.003, 0.1
# While so many jobs run, batches wait and grow.
_MOST_JOBS = 32
# A further call begins another batch. A job's outcomes must fit in memory, and its calls are held there.
_MOST_CHUNKS, _MOST_BYTES = 50_000, 256 << 20
# How often a running job is asked for the outcomes that it has. That may take a tenth of the time at most.
_LOOK_S, _LOOK_SHARE = 0.1, 0.1
# A call that kills its kernel fails alone. Once more have, the fault is probably the whole job's.
_MOST_CRASHES = 8
# For the results of a program that has died.
_KEEP = "1d"

_Call = concurrent.futures.Future[Any]


@dataclass
class _Batch:
    """Calls whose code was in the same state."""

    sent: Code
    opened: float = field(default_factory=time.monotonic)
    joined: float = field(default_factory=time.monotonic)
    size: int = 0
    calls: list[bytes] = field(default_factory=list)
    futures: list[_Call] = field(default_factory=list)
    code: list[list[Any]] = field(default_factory=list)
    """For each call, the program's objects to which its outcome may refer."""
    settled: set[int] = field(default_factory=set)

    def settle(self, number: int, outcome: memoryview | BaseException) -> None:
        if number in self.settled:
            return
        self.settled.add(number)
        future = self.futures[number]
        if not future.set_running_or_notify_cancel():
            return
        try:
            if isinstance(outcome, BaseException):
                raise outcome
            value = _calls.returned(outcome, self.code[number])
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(value)

    def deliver(self, outcomes: Any) -> None:
        for number, outcome in _calls.unframed(memoryview(outcomes)):
            self.settle(number, outcome)

    def is_wanted(self) -> bool:
        return not all(future.done() for future in reversed(self.futures))


class Executor(concurrent.futures.Executor):
    """Runs calls on warm kernels. The arguments are those of `gridspan.submit`, and hold for each call.

    A call gets its arguments, and the state of your own code, as they were when it was submitted.
    """

    def __init__(
        self,
        *,
        cpus: int | Literal["all"] | None = None,
        gpus: float | None = None,
        mem: int | str | None = None,
        sites: str | Iterable[str] = (),
        require: str | Iterable[str] = (),
        priority: int = 0,
        chunk_timeout: float | None = None,
        software: PathName | bool | None = None,
        python: str = sys.executable,
        env: Mapping[str, str] | None = None,
        modules: str | Iterable[str] = (),
        initializer: Callable[[], object] | str | None = None,
        local: bool = False,
        home: PathName | Lab | None = None,
    ) -> None:
        self._options: dict[str, Any] = {"cpus": cpus, "gpus": gpus, "mem": mem, "priority": priority}
        self._options.update(sites=_jobs._words("sites", sites), require=_jobs._words("require", require))
        self._options.update(chunk_timeout=chunk_timeout, software=software, python=python, local=local, home=home)
        self._options.update(env=_jobs._variables(env))
        self._modules, self._initializer = _jobs._words("modules", modules), initializer
        # Those of all calls so far, so that calls into different packages can share a batch.
        self._packages: frozenset[str] = frozenset()
        self._latest: tuple[object, Code, bytes] | None = None
        self._lock = threading.Lock()
        self._open: dict[bytes, _Batch] = {}
        self._unsettled: set[_Call] = set()
        # A local job takes all the cores.
        self._jobs = concurrent.futures.ThreadPoolExecutor(1 if local else _MOST_JOBS, "gridspan-executor")
        # Dask reads this to learn how many calls it may have open.
        self._max_workers = _MOST_CHUNKS

    def submit(self, fn: Callable[..., Any] | str, /, *args: Any, **kwargs: Any) -> _Call:
        """`fn` may be a name, as for `gridspan.submit`. The future can be cancelled until its value has come."""
        function = Named(fn) if isinstance(fn, str) else fn
        return self._submit(function, [(function, args, kwargs)], is_shared=isinstance(fn, str))[0]

    def map(  # type: ignore[override, unused-ignore]
        self, fn: Callable[..., Any] | str, *iterables: Iterable[Any], timeout: float | None = None, chunksize: int = 1
    ) -> Iterator[Any]:
        """The values in order. `chunksize` calls share a chunk, which suits calls of under 10 ms."""
        deadline = None if timeout is None else time.monotonic() + timeout
        return values_of(self._map(fn, iterables, chunksize), True, deadline)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._jobs.shutdown(wait=False)
        self._latest = None
        for future in self._unsettled.copy() if cancel_futures else ():
            future.cancel()
        self._jobs.shutdown(wait)

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """After an interrupt nobody waits for the calls that are left."""
        self.shutdown(cancel_futures=kind is KeyboardInterrupt)

    def _map(self, fn: Callable[..., Any] | str, iterables: Iterable[Iterable[Any]], chunksize: int) -> list[_Call]:
        if not (isinstance(chunksize, int) and chunksize >= 1):
            raise InvalidJob(f"chunksize={chunksize!r}: give a number of calls, from 1")
        function, items = Named(fn) if isinstance(fn, str) else fn, list(zip(*iterables, strict=False))
        chunks = (items[first : first + chunksize] for first in range(0, len(items), chunksize))
        return self._submit(function, [(_calls.each, (function, chunk), {}) for chunk in chunks], is_shared=True)

    def _submit(self, function: Any, calls: list[tuple[Any, Any, Any]], is_shared: bool) -> list[_Call]:
        """A function that `is_shared` travels once, and not with each call."""
        if not callable(function):
            raise InvalidJob(f"function: {type(function).__name__} cannot be called")
        for waiting in self._open.copy().values():
            # This call may join it, after a look at the code that takes longer than the batch would wait.
            waiting.joined = math.inf
        pickler = _calls.CallPickler([function] if is_shared else [])
        with argument("a call's arguments", "give values that can be pickled"):
            pickled = [pickler.pickled(call) for call in calls]
        sent, key = self._code(pickler, is_by_name=type(function) is Named)
        futures = [_Call() for _ in calls]
        with self._lock:
            for call, future in zip(pickled, futures, strict=True):
                batch = self._open.get(key)
                if batch is None or len(batch.calls) >= _MOST_CHUNKS or batch.size >= _MOST_BYTES:
                    batch = _Batch(sent)
                    self._jobs.submit(self._run, key, batch)
                    self._open[key] = batch
                batch.calls.append(call)
                batch.futures.append(future)
                batch.code.append(pickler.code)
                batch.size += len(call)
                batch.joined = time.monotonic()
            self._unsettled.update(futures)
        return futures

    def _code(self, pickler: _calls.CallPickler, is_by_name: bool) -> tuple[Code, bytes]:
        """With its digest. A look at the packages' settings takes tens of milliseconds, so Dask's many calls share one."""
        self._packages |= pickler.packages
        frame = None if pickler.code else _called_by_the_user()
        occasion, latest = (frame, self._packages, Modes.here()), self._latest
        if frame is None or latest is None or latest[0] != occasion:
            sent = self._look(pickler.code, is_by_name)
            latest = self._latest = occasion, sent, sent.digest()
        return latest[1:]

    def _look(self, code: list[Any], is_by_name: bool) -> Code:
        packages = [] if is_by_name else [sys.modules[name] for name in sorted(self._packages)]
        function = Named(f"{_calls.__name__}:serve") if is_by_name else _calls.serve
        task = Task(function, {None: ("u1", ())}, False, {}, {}, True, args=(code, packages))
        options = self._options
        has_own_packages = _jobs._has_own_packages(options["software"], options["python"])
        return Code(task, self._initializer, self._modules, options["env"], False, options["local"], has_own_packages)

    def _run(self, key: bytes, batch: _Batch) -> None:
        while (rest := min(batch.joined + _QUIET_S, batch.opened + _OLDEST_S) - time.monotonic()) > 0:
            time.sleep(min(rest, _QUIET_S))
        with self._lock:
            if self._open.get(key) is batch:
                del self._open[key]
        failure: BaseException = JobFailed("the call's job ended without its value")
        try:
            if batch.is_wanted():
                self._follow(self._start(batch), batch)
        except BaseException as error:
            failure = error
        for number in range(len(batch.futures)):
            batch.settle(number, failure)
        self._unsettled.difference_update(batch.futures)

    def _start(self, batch: _Batch) -> Future:
        with tempfile.TemporaryDirectory(prefix="gridspan-") as folder:
            # A local job reads it as it runs, and the code's folder lasts as long as the batch.
            path = Path(batch.sent.folder if self._options["local"] else folder, f"{id(batch)}.calls")
            boxes = []
            with path.open("wb") as file:
                for number, call in enumerate(batch.calls):
                    start = file.tell()
                    file.writelines(_calls.framed(number, call))
                    boxes.append([(start, file.tell())])
            batch.calls.clear()
            kept: dict[str, Any] = {} if self._options["local"] else {"keep": _KEEP, "warm": True}
            return _jobs.submit(
                batch.sent,
                tasks=len(boxes),
                broadcast={_calls.CALLS: path},
                crop={_calls.CALLS: Crop("u1", (os.path.getsize(path),), boxes)},
                reduce="concat",
                dtype="u1",
                skip_failed=min(len(boxes) - 1, _MOST_CRASHES),
                progress_bar=False,
                **kept,
                **self._options,
            )

    def _follow(self, job: Future, batch: _Batch) -> None:
        """A job that fails is left, so that its logs can be read."""
        pause, shown = _LOOK_S, 0
        while not concurrent.futures.wait([job], pause).done:
            began = time.monotonic()
            if not batch.is_wanted():
                job.cancel()
                break
            if not self._options["local"] and shown < job.progress()[0]:
                shown = self._preview(job, batch) or shown
            pause = max(_LOOK_S, (time.monotonic() - began) / _LOOK_SHARE)
        else:
            try:
                batch.deliver(job.result())
            except IncompleteResult as error:
                batch.deliver(error.result)
                raise JobFailed(f"the call ended its kernel, or used a value that cannot be sent: {error}") from None
            except JobFailed:
                self._preview(job, batch)
                raise
        with suppress(GridspanError):
            job.remove()

    def _preview(self, job: Future, batch: _Batch) -> int:
        """Delivers what has been saved, and returns how many chunks that is."""
        try:
            outcomes, missing = job.preview()
        except GridspanError:
            return 0
        batch.deliver(outcomes)
        return job.progress()[1] - len(missing)


def _called_by_the_user() -> FrameType | None:
    """The running call into an installed package that the user's code has made. It is another one each time."""
    called, frame = None, sys._getframe()
    while frame.f_back:
        called, frame = frame, frame.f_back
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package != "gridspan" and package not in sys.stdlib_module_names and "-packages/" not in frame.f_code.co_filename:
            return called
    return None


def values_of(futures: list[_Call], is_ordered: bool, deadline: float | None) -> Generator[Any, None, None]:
    """Those of a `map`, whose futures give lists. Cancels the calls that are left once nobody asks for their values."""
    try:
        for future in futures if is_ordered else concurrent.futures.as_completed(futures):
            yield from future.result(None if deadline is None else max(deadline - time.monotonic(), 0))
    finally:
        for future in futures:
            future.cancel()
