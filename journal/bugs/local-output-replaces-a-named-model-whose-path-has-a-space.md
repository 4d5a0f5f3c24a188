# A local job's output replaced a model whose path has a space

**Found by** an independent test of the clients.

**Seen.** `-o` replaced the file of `vfile=/data/North Sea/model`, with exit 0.

**Cause.** A word was cut at spaces or taken whole, but never from its `=` on.

**Fix.** A whole value, and a path that is joined to an option, count too.

**Test.** `a_path_with_a_space_is_found_after_a_key_or_an_option` in `crates/api/client/src/environment.rs`.

**Cost.** None.
