"""A job, as `concurrent.futures` sees it."""

import atexit
import concurrent.futures
import math
import os
import re
import sys
import threading
import time
import warnings
from collections.abc import Callable
from typing import Any, Literal

from . import _native
from ._errors import InvalidJob, JobFailed
from ._results import Layout

_REFRESH_S = 0.2
# Unless the user has asked for it, a job that ends sooner shows no bar.
_BAR_DELAY_S = 1.0


class Future(concurrent.futures.Future[Any]):
    """A job's result. The job carries on if this program ends: see `attach`."""

    def __init__(
        self,
        id: str,
        job: _native.Client | _native.LocalJob | _native.Step,
        layout: Layout,
        progress_bar: bool | None,
        tidy: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__()
        self.id = id
        self._job, self._layout, self._progress_bar, self._tidy = job, layout, progress_bar, tidy
        # Held while cancelling, so that the collector cannot report the cancellation as a failure.
        # Callbacks run without it, since they may cancel other futures, whose callbacks cancel this one.
        self._settling = threading.RLock()
        self._is_cancelling = False
        self._outcome: Literal["cancelled", "ended"] | None = None
        self._output_stamp: tuple[int, int] | None = None
        self._collector = threading.Thread(target=self._collect, daemon=True)
        if isinstance(job, _native.LocalJob | _native.Step):
            atexit.register(self._abandon)
        self._collector.start()

    def result(self, timeout: float | None = None) -> Any:
        """Waits for the array, or a dictionary of the named ones. A terminal or a notebook shows a bar."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        if self._progress_bar is None and _is_interactive():
            concurrent.futures.wait([self], min(_BAR_DELAY_S, deadline - time.monotonic()))
            self._show_progress(deadline)
        elif self._progress_bar:
            self._show_progress(deadline)
        return super().result(None if timeout is None else max(deadline - time.monotonic(), 0))

    def progress(self) -> tuple[int, int]:
        """How many chunks have been computed, and how many the job has."""
        if isinstance(self._job, _native.LocalJob | _native.Step):
            return self._job.latest()[:2]
        return self._job.progress(self.id)

    def running(self) -> bool:
        return not self.done()

    def cancel(self) -> bool:
        """Stops the job, even while it runs. False if it had ended."""
        with self._settling:
            if self._is_cancelling:
                # A signal's handler has interrupted this thread's own call, which will carry on.
                return False
            try:
                self._is_cancelling = True
                is_first = self._outcome is None
                if is_first:
                    if isinstance(self._job, _native.LocalJob | _native.Step):
                        self._job.cancel()
                    elif not self._job.cancel(self.id):
                        return False
                    self._outcome = "cancelled"
            finally:
                self._is_cancelling = False
        if self._outcome != "cancelled":
            return False
        super().cancel()
        if is_first:
            self.set_running_or_notify_cancel()
        return True

    def preview(self) -> tuple[Any, list[int]]:
        """What has been saved so far, and the numbers of the chunks that it lacks."""
        return preview(self._client("previewed"), self.id, self._layout)

    def resume(
        self,
        skip_failed: int | None = None,
        *,
        max_failures: int | None = None,
        allow_empty: bool = False,
        allow_missing_programs: bool = False,
        site_builds: bool = False,
        site_files: bool = False,
    ) -> "Future":
        """Carries on the job after a failure or a cancellation, and returns its new future."""
        client = self._client("resumed")
        allowed = allowances(allow_empty, allow_missing_programs, site_builds, site_files)
        return resume(client, self.id, self._layout, self._progress_bar, skip_failed, max_failures, allowed)

    def remove(self) -> None:
        """Frees the id of a job that has ended, and drops its result or its kept work."""
        self._client("removed").remove([self.id])

    def _as_input(self) -> str:
        """How another job names this one's result."""
        self._layout.require_dtype_s_order()
        if not isinstance(self._job, _native.LocalJob):
            return f"job:{self.id}"
        if self._layout.output is None:
            raise InvalidJob("a local job keeps nothing: give it an output=, so that another job can read it")
        self.result()
        if _stamp(self._layout.output) != self._output_stamp:
            raise InvalidJob(f"{self._layout.output} has changed since this future wrote it: give its path instead")
        return self._layout.output

    def _client(self, done: str) -> _native.Client:
        if isinstance(self._job, _native.LocalJob | _native.Step):
            raise InvalidJob(f"a local or unsaved job keeps nothing, so it cannot be {done}: submit it again")
        return self._job

    def _show_progress(self, deadline: float) -> None:
        if self.done() or time.monotonic() >= deadline:
            return
        with warnings.catch_warnings():
            # A notebook without ipywidgets gets a bar of text, which needs no apology.
            warnings.filterwarnings("ignore", "IProgress not found")
            from tqdm.auto import tqdm

        computed, chunks, _ = self._job.latest()
        stays = bool(self._progress_bar)
        with tqdm(desc=self.id, unit="chunk", initial=computed, total=chunks, leave=stays) as bar:
            is_over = False
            while not is_over:
                concurrent.futures.wait([self], min(_REFRESH_S, deadline - time.monotonic()))
                is_over = self.done() or time.monotonic() >= deadline
                computed, chunks, waiting_for = self._job.latest()
                if chunks and chunks != bar.total:
                    bar.reset(chunks)
                bar.update(computed - bar.n)
                bar.set_postfix_str(waiting_for or "")

    def _collect(self) -> None:
        try:
            if isinstance(self._job, _native.LocalJob | _native.Step):
                output = self._job.run(self._layout)
            else:
                output = self._job.result(self.id, self._layout)
            result = self._layout.whole(output)
            self._output_stamp = _stamp(self._layout.output)
        except Exception as error:
            if self._end():
                self.set_exception(_with_advice(error))
        else:
            if self._end():
                self.set_result(result)
        finally:
            self._tidy()
            atexit.unregister(self._abandon)

    def _end(self) -> bool:
        """False if the job was cancelled first."""
        with self._settling:
            self._outcome = self._outcome or "ended"
            return self._outcome == "ended"

    def _abandon(self) -> None:
        """A local or unsaved job ends with its program, and leaves no kernel or file behind."""
        self.cancel()
        self._collector.join()


def _stamp(path: str | None) -> tuple[int, int] | None:
    if path is None or not os.path.exists(path):
        return None
    about = os.stat(path)
    return about.st_ino, about.st_mtime_ns


def preview(client: _native.Client, id: str, layout: Layout) -> tuple[Any, list[int]]:
    output = client.partial(id)
    array = Layout(layout.dtype, layout.shape, None).arrays(output)
    return array, output[1][1] if output[1] else []


def allowances(empty: bool, missing_programs: bool, site_builds: bool, site_files: bool) -> list[str]:
    """The command line's options for what the user allows."""
    options = {"--allow-empty": empty, "--allow-missing-programs": missing_programs, "--site-builds": site_builds}
    options["--site-files"] = site_files
    return [option for option, is_given in options.items() if is_given]


def resume(
    client: _native.Client,
    id: str,
    layout: Layout,
    bar: bool | None,
    skip_failed: int | None,
    max_failures: int | None,
    allowed: list[str],
) -> Future:
    if skip_failed is not None and not (isinstance(skip_failed, int) and skip_failed >= 0):
        raise InvalidJob(f"skip_failed={skip_failed!r}: give a number of chunks, from 0")
    options = allowed if max_failures is None else [*allowed, f"--max-failures={max_failures}"]
    client.resume(id, options if skip_failed is None else [*options, f"--skip-failed={skip_failed:d}"])
    return Future(id, client, layout, bar)


def _is_interactive() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


def _with_advice(error: Exception) -> Exception:
    missing = re.search(r"No module named '(\w+)", str(error))
    if not isinstance(error, JobFailed) or not missing:
        return error
    return JobFailed(
        f"{error}\nThe nodes lack `{missing[1]}`. Install it there, or send your virtual environment "
        f'with software=True. If it is your own module, send it with modules=["{missing[1]}"].'
    )
