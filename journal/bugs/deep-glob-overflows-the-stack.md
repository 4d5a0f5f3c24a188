# A deep glob overflowed the stack of whatever expanded it

**Found by** running the tests of globs without optimisation, where one of them aborted.

**Seen.** A pattern of 30,000 `**` aborted an optimised `run --local` too. Gateways and nodes expand users' patterns with the same code.

**Cause.** The search called itself for each part of the pattern, with no bound.

**Fix.** Plain names are followed in a loop, and a search may be within at most 200 wildcards or nested folders.

**Test.** `a_glob_too_deep_for_the_stack_is_refused`.

**Cost.** `**` refuses a tree that is deeper than that.
