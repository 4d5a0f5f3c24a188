"""Keeps slots and warm kernels for a loop of short jobs."""

import contextlib
import contextvars
import operator
import os
import secrets
import threading
import weakref
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, Literal

from . import _jobs, _native
from ._errors import GridspanError, InvalidJob, argument
from ._future import Future
from ._lab import Lab, connect
from ._results import PathName
from ._survey import Survey

if TYPE_CHECKING:
    from typing_extensions import Self


class Lease:
    """Slots that stay yours until `close`, the end of the `with` block, or the end of this program."""

    def __init__(
        self,
        id: str,
        native: _native.Lease,
        defaults: dict[str, Any],
        software: _native.Software | None,
        survey: Survey | None,
    ) -> None:
        self.id = id
        self._native = native
        self._defaults = defaults
        self._software = software
        self._survey = survey
        holder = threading.Thread(target=native.hold, daemon=True)
        holder.start()
        self._release = weakref.finalize(self, _release, native, os.getpid())

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def sites(self) -> dict[str, int]:
        """How many slots it has at each site now. They follow your fair share."""
        return dict(self._native.sites())

    def submit(self, function: Callable[..., Any] | str, *, save: bool = True, **options: Any) -> Future:
        """As `gridspan.submit`, with warm kernels, and with the lease's needs, software and input unless you give others.

        With `save=False` the result comes straight to this program, with the same bits, and is saved nowhere.
        Once the lease has ended, or cannot be renewed, this raises `Refused`.
        """
        self._native.sites()
        for name in ("home", "local", *(() if save else ("id", "keep", "incremental", "intermediate"))):
            if options.get(name):
                why = "it belongs to a saved job" if name not in ("home", "local") else "the lease decides where jobs run"
                raise InvalidJob(f"{name}: {why}, so leave it out")
        context = contextvars.copy_context()
        context.run(_jobs.unsaved_on.set, None if save else self._native)
        if "software" not in options:
            context.run(_jobs.fixed_software.set, self._software)
        if self._survey is not None and not options.keys() & {"input", "tasks", "array"}:
            options["input"] = self._survey
        has_one_rank = options.get("nodes", 1) == options.get("ranks_per_node", 1) == 1
        return context.run(_jobs.submit, function, **{"warm": has_one_rank, **self._defaults, **options})

    def close(self) -> None:
        """Gives the slots back. Saved jobs carry on, and unsaved ones are refused."""
        self._release()
        # Its archive has a name in the cache for as long as anything refers to it.
        self._software = None


def lease(
    slots: int,
    *,
    cpus: int | Literal["all"] | None = None,
    gpus: float | None = None,
    mem: int | str | None = None,
    sites: str | Iterable[str] = (),
    require: str | Iterable[str] = (),
    priority: int = 0,
    software: PathName | bool | None = None,
    input: Survey | None = None,
    home: PathName | Lab | None = None,
) -> Lease:
    """Keeps so many slots for your jobs, at the nearest sites, as far as your fair share goes.

    `cpus` and the next arguments say what one slot is, as they do for a chunk of `submit`.
    If you give `software`, its jobs have that as it is now, whatever you install later. If you give `input`, its
    jobs do not list those files again, and fail if one that they read has changed.
    """
    with argument("slots", "give a number of slots, from 1"):
        if operator.index(slots) < 1:
            raise ValueError(f"it is {slots}")
    needs = {"cpus": cpus, "gpus": gpus, "mem": mem, "priority": priority}
    places = {"sites": _jobs._words("sites", sites), "require": _jobs._words("require", require)}
    id = f"lease-{secrets.token_hex(6)}"
    options = [
        *(f"--{name}={value}" for name, value in {**needs, "id": id, "tasks": slots}.items() if value is not None),
        *(f"--{name}={word}" for name, words in places.items() for word in words),
        *("--reduce=concat", "--software=none", "--", "true"),
    ]
    if input is not None and not isinstance(input, Survey):
        raise InvalidJob("input: give a `gridspan.Survey`")
    survey = None if input is None else input._fixed(connect(home))
    defaults = {**needs, **places, "home": home}
    fixed = None
    if software is False:
        defaults["software"] = False
    elif software is not None:
        fixed = _native.Software(os.path.abspath(_jobs._software(software) or ""))
        defaults["software"] = fixed.path
    return Lease(id, _native.Lease(options, connect(home)), defaults, fixed, survey)


def _release(native: _native.Lease, owner: int) -> None:
    # A child of `fork` inherits the finaliser, but not the lease. One that is out of reach ends by itself.
    if os.getpid() == owner:
        with contextlib.suppress(GridspanError):
            native.release()
