# Each subclass made a kernel search all its modules again

**Found by** the review of the Python fixes.

**Seen.** With 20,000 objects in a module, 40 subclasses of a class with `__init_subclass__` made a job many times slower.

**Cause.** To undo what a hook does, the kernel looked for all that its modules hold, once for each class.

**Fix.** It looks once for each pickle, and then only at what the edits add. Plain objects are compared by their dictionaries.

**Test.** `test_a_kernel_does_not_search_its_modules_again_for_each_subclass` in `crates/api/python/tests/test_modules.py`.

**Cost.** Each such class still costs a copy of those dictionaries.
