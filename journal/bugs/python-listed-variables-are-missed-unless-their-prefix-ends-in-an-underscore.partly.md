# Variables that a function picked from a listing were missed

**Found by** an independent test of the clients.

**Seen.** 0 for 5.

**Cause.** An inherited variable was listed only if the code had a prefix of it that ended in `_`.

**Fix.** Any prefix in capitals counts, and a suffix that begins with `_`. So does any part or pattern of a name, in either case, that the listing function holds, or a short function that it names.

**What is left.** A pick by a value, or by a string from further away, such as a global in small letters. To list every variable was tried and undone: it refused functions that only filter the environment (`python-filter-of-the-environment-is-refused`), and a stand-in that was a string reached results (`python-listed-variable-reaches-the-result-as-a-refusals-text`).

**Test.** `test_a_program` with "variables that are picked from a listing", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `python-listed-variables-are-missed-unless-a-prefix-picks-them`
