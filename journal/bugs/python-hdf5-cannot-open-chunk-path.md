# HDF5 could not open `chunk.path`

**Found by** an independent test of the product by a new user.

**Seen.** h5py and netCDF4 failed.

**Cause.** HDF5 asks where a link leads, and the input has no name.

**Fix.** A chunk with HDF5's signature is copied to the scratch folder when its path is asked for.

**Test.** `test_each_chunk_has_a_path_of_its_own_and_one_in_hdf5_has_a_real_one` in `crates/api/python/tests/test_cells.py`.

**Cost.** That copy. Not measured.
