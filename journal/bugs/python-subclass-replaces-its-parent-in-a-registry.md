# A script's subclass replaced its parent in a module's registry

**Found by** the review of the Python fixes.

**Seen.** In the job, water had the velocity of salt.

**Cause.** A class that is sent is made empty and filled afterwards. So `__init_subclass__`, or a metaclass, ran again on the
nodes with the parent's attributes, and changed what no edit covered.

**Fix.** What the user's hooks do to the modules while such a class is made is undone. What they did in the program is among the
edits already.

**Test.** `test_a_written_program` with "subclasses that register themselves", in `crates/api/python/tests/test_modules.py`.

**Cost.** A kernel goes through all that its modules hold once for each such class.
