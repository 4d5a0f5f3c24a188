# A set had another order on nodes

**Found by** an independent test of the clients.

**Seen.** `{7, 15, 23}` was listed as 7, 15, 23 on a node and as 23, 7, 15 in the program.

**Cause.** A pickle adds the members in their listed order, which puts them into other slots.

**Fix.** `_sets.py` puts each member into the slot that it had, and checks the order before it sends the recipe.

**What is left.** Sets of strings under Python's random hashes, [for which a fix would break retries](../state-outside-the-users-modules.md), and large frozen sets, whose slots cannot be chosen.

**Test.** `test_a_random_graph_is_the_same_in_cold_and_warm_kernels_and_none_is_refused`, and `test_a_value_of_the_script_s` with "a set that has lost members", in `crates/api/python/tests/test_exactness.py`.

**Cost.** A set is built up to seven times as it is sent, and one of four members or fewer up to 53 times. Not measured.
