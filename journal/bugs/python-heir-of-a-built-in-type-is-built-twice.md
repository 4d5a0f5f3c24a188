# An heir of a built-in type had its own methods applied twice

**Found by** the generated test of graphs of objects.

**Seen.** A float that turns metres into feet was converted again, and a dictionary that wraps its values wrapped them again. An exception lost its cause.

**Cause.** Unpickling calls the subclass's `__new__`, `extend`, `__setitem__` and `__setattr__`.

**Fix.** A class of the user's that says nothing of pickling is read and filled by its built-in parent's methods.

**Test.** `test_a_random_graph_is_the_same_in_cold_and_warm_kernels_and_none_is_refused`. It failed with 9 of 14 seeds, and now passes with 200.

**Cost.** Such objects are pickled in Python. Not measured.
