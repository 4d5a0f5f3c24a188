"""Tells from the state of Python's random generator that it was given a seed, which it does not record.

Python fills a new generator from 624 random words, and a seeded one from the few words of its seed, repeated.
Both that and every draw can be undone.
"""

from typing import Any

import numpy

_WORDS, _MIDDLE = 624, 397
_TOP_BIT = numpy.uint32(1 << 31)
# A round gives 312 floats. So many take a tenth of a second to undo.
_MOST_ROUNDS = 4096


def is_seeded(state: tuple[Any, ...]) -> bool | None:
    """`state` is that of `random.getstate()`. `None` if it has no seed, or has drawn over a million floats since."""
    words = numpy.array(state[1][:_WORDS], numpy.uint32)
    if words[0] == _TOP_BIT and state[1][_WORDS] == _WORDS:
        # Nothing has been drawn.
        return _any_has_a_short_key(words.reshape(1, _WORDS))
    return _any_has_a_short_key(_earlier_rounds(words)) or None


def _earlier_rounds(latest: Any) -> Any:
    words = numpy.concatenate([numpy.zeros(_MOST_ROUNDS * _WORDS, numpy.uint32), latest])
    for end in range(_MOST_ROUNDS * _WORDS, 1, _MIDDLE + 1 - _WORDS):
        start = max(end + _MIDDLE + 1 - _WORDS, 1)
        twisted = words[start + _WORDS - 1 : end + _WORDS] ^ words[start + _MIDDLE - 1 : end + _MIDDLE]
        was_odd = twisted >> 31
        # Each has one word's top bit, and the next one's other bits.
        joined = (twisted ^ was_odd * numpy.uint32(0x9908B0DF)) << 1 | was_odd
        words[start:end] = joined[1:] & _TOP_BIT | joined[:-1] & ~_TOP_BIT
    return words.reshape(-1, _WORDS)


def _any_has_a_short_key(rounds: Any) -> bool:
    def stirred(words: Any, factor: int) -> Any:
        return (words ^ words >> 30) * numpy.uint32(factor)

    first_pass = (rounds[:, 3:] + numpy.arange(3, _WORDS, dtype=numpy.uint32)) ^ stirred(rounds[:, 2:-1], 1566083941)
    before: Any = numpy.random.RandomState(19650218).get_state()
    key = first_pass[:, 1:] - (before[1][4:] ^ stirred(first_pass[:, :-1], 1664525))
    return bool(((key[:, :-2] == key[:, -2:-1]) & (key[:, 1:-1] == key[:, -1:])).any())
