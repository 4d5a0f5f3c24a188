# A record array that was a view failed its job

**Found by** the review of the fix for masked arrays, which had caused it.

**Seen** `headers[0]` raised a `TypeError` on the node.

**Cause** NumPy 2 imports `numpy.rec` late, so the class was sent as a copy.

**Fix** The module of a NumPy class is imported before its view is sent.

**Test** `test_modules.py`, "a record of the script's view".

**Cost** None.
