# Changes within some special objects were lost

**Found by** the review of the Python fixes.

**Seen.** With no warning, a job did not see `ContextVar.set`, the entries of a weak dictionary, `ABC.register`, new rows of an
SQLite database in memory, or a replaced `splu` factorisation.

**Cause.** These objects keep their state where neither their attributes nor a pickle shows it.

**Fix.** A context variable's value, the entries of weak collections and an abstract class's registered classes are sent. A
database in memory is compared by its rows, and a compiled object by the arrays that it shows. Neither can be pickled, so a change
refuses the job. A stale `functools.cache`, and a compiled object that shows nothing of its state, are still open.

**Test.** `test_a_written_program` with "a context's settings" and "weak collections that were filled" and "a class that was
registered with an abstract one", in `crates/api/python/tests/test_modules.py`. There too are
`test_a_database_in_memory_is_refused_if_its_rows_were_changed` and
`test_a_compiled_object_is_refused_if_it_was_swapped_for_one_with_other_arrays`. The factorisation was tried by hand.

**Cost.** An entry of a module's weak collection that cannot be pickled refuses the job.
