# The hidden state of a compiled object was not noticed

**Found by** the review of the Python fixes.

**Seen.** After `digest.update(...)` in the program, the job had the digest of the import.

**Cause.** The object cannot be pickled, and neither its text nor its attributes show its state.

**Fix.** A hash is compared by the digest of a copy, and a zlib stream by what a copy would flush. Neither can be sent, so a
change refuses the job. A `bz2` or `lzma` stream is compared by its library's count of its input, which is read from the object's
memory. If that has changed, the job fails when it uses the stream.

**What is left.** Other objects that can be neither copied nor read, such as a multibyte decoder. Their state lies among or behind
pointers that differ in every process, and to refuse all such objects would refuse every module that has a lock or a file.

**Test.** `test_a_hash_or_a_compressor_is_refused_if_it_was_fed` and
`test_a_compressor_that_shows_nothing_fails_the_job_that_uses_it_if_it_was_fed` in `crates/api/python/tests/test_modules.py`.

**Cost.** A change to a hash or a zlib stream refuses the job even if the function never uses the object.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
