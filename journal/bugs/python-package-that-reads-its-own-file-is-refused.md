# A package that read its own file was refused

**Found by** the review of the Python fixes.

**Seen.** `with open(HERE / "x") as file:` in an unchanged package refused the job. So did `numpy.load` of an `.npz`, a log's
`FileHandler`, and a handler on a `sys.stdout` that was replaced later. A closed `h5py.File` killed the kernel.

**Cause.** What cannot be pickled is compared by its text, which for a file has its folder and encoding. Those differ in the fresh
import, so the file counted as changed.

**Fix.** The modules' folders, the working folder and the encoding are left out of that text. A closed file that has to be sent
arrives as a closed file, and a closed HDF5 object has no state to compare. Each process keeps its own standard streams.

**Test.** `test_a_written_program` with "a package that holds files and streams", in `crates/api/python/tests/test_modules.py`.
The HDF5 file was tried by hand.

**Cost.** None.
