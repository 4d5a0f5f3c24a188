# `is` and `match` saw a value that was not sent

**Found by** an independent test of the clients.

**Seen.** `seed is SEED` was false, and a pattern for a sequence did not match.

**Cause.** A pickle makes each mention of a number another object. A stand-in's class was no sequence, so `match` asked it nothing.

**Fix.** A number that is a global or a default, and a module's string, stay one object. A stand-in for a sequence or a mapping has such a class, so a pattern uses it and is refused.

**Test.** `test_a_program` with "a pattern for a value that is not sent" and "a module's names for a number and a string", in `crates/api/python/tests/test_exactness.py`.

**Cost.** A function that has such a number is pickled twice. Not measured.
