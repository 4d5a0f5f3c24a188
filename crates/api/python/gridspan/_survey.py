"""An input that has been indexed, whose trace headers give a job its batches and its boxes."""

import os
from collections.abc import Iterable
from typing import Literal

import numpy
from numpy.typing import NDArray

from . import _native
from ._errors import InvalidJob, argument
from ._lab import Lab, connect
from ._results import PathName

_COLUMNS = {"first": 0, "min": 1, "max": 2}


class Survey:
    """Files and their chunks, as they are now. Give it to `submit` as `input`.

    Its site reads the trace headers once, and remembers them for all users' later jobs. If the files change, this
    survey refuses jobs and questions, since its chunks' numbers could then mean other shots: make another.
    With `local`, the files are this machine's, and no consortium is needed.
    """

    def __init__(
        self,
        input: PathName | Iterable[PathName],
        *,
        split: str,
        local: bool = False,
        home: PathName | Lab | None = None,
    ) -> None:
        with argument("input", "give a path or a glob, or a list of those"):
            self.input = [os.fsdecode(path) for path in ([input] if isinstance(input, (str, os.PathLike)) else input)]
        with argument("split", 'give a string, such as "segy:fldr"'):
            self.split = os.fsdecode(split)
        self._client = None if local else connect(home)
        self._native = _native.Survey(self.input, self.split, self._client)

    def _fixed(self, client: _native.Client) -> "Survey":
        """For a lease, whose jobs do not list the files again."""
        fixed = object.__new__(Survey)
        vars(fixed).update(vars(self), _native=self._native.fix(client))
        return fixed

    def __len__(self) -> int:
        """How many chunks it has."""
        return self._native.chunks()

    def __repr__(self) -> str:
        return f"<gridspan.Survey of {len(self)} chunks: {' '.join(self.input)}>"

    def __reduce__(self) -> str:
        raise TypeError("a Survey stays with its program: let the function refer to the arrays from its `headers`")

    def headers(
        self, words: str | Iterable[str], of: Literal["first", "min", "max"] = "first"
    ) -> dict[str, NDArray[numpy.float64]]:
        """For each word, such as `"sx"`, an array with a value for each chunk, in the order of their numbers.

        The value is that of the chunk's first trace, or the least or the greatest in all its traces.
        Words are named as in `split`. Coordinates, elevations and depths have their scalars applied.
        """
        if of not in _COLUMNS:
            raise InvalidJob(f'of={of!r}: give "first", "min" or "max"')
        with argument("words", 'give the names of header words, such as ["sx", "sy"]'):
            names = [os.fsdecode(word) for word in ([words] if isinstance(words, str) else words)]
        _, found = self._native.headers(names, self._client)
        return {name: numpy.frombuffer(found[name], "f8")[_COLUMNS[of] :: len(_COLUMNS)].copy() for name in names}

    def traces(self) -> NDArray[numpy.int64]:
        """How many traces each chunk has."""
        return numpy.array(self._native.headers(["fldr"], self._client)[0], "i8")
