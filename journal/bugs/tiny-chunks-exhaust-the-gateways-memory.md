# Tiny chunks exhausted a gateway's memory

**Found by** the outside test of security.

**Seen.** `resume` of a job with `--split bytes:1` on 30 files of 4 MB took the gateway past 2 GB.

**Cause.** The bound on hashed chunks held for each file, and not for the request. A file above it was also just left out, so that the digests
of later files were taken for its chunks'.

**Fix.** The bound holds for all the files of a request, which gets every digest or none. A client does not ask for the digests of a job
above the bound, and uses none if any is missing.

**Test.** `a_gateway_hashes_the_chunks_of_all_files_or_of_none_and_so_never_too_many` in `testing/system/tests/operator/users.rs`.

**Cost.** A job with over 8,388,608 chunks in its whole input is resumed from nothing, and its input is compared by stamps alone.
