# `chunk.path` was one name for every chunk

**Found by** an independent test of the product by a new user.

**Seen.** A cached reader gave each kernel's first shot again and again.

**Cause.** It named a descriptor, whose number came again.

**Fix.** It is a link with a random name, which goes with the chunk.

**Test.** `test_each_chunk_has_a_path_of_its_own_and_one_in_hdf5_has_a_real_one` in `crates/api/python/tests/test_cells.py`.

**Cost.** A link for each chunk whose path is asked for.
