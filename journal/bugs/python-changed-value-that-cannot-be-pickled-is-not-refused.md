# A changed value that cannot be pickled was not refused

**Found by** the outside test of the clients.

**Seen.** One mapped table was swapped for another, and the nodes used the first.

**Cause.** Such values were compared by their type alone. Their bytes, attributes and `repr` now count too.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_value_that_cannot_be_pickled_is_refused_if_it_was_swapped_for_another_of_its_type` in
`crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
