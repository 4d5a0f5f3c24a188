# Ranks read different models if the model's folder was called `bin`

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A parameter file named `bin/vel.f32`, whose copies differed. `mpirun` exited 0. It was the same for any model under `/opt`.

**Cause** Every file in a `bin` or `include` passed for code, and all of `/opt` for the system.

**Fix** There, only a file without an extension, or with that of a source, is code. Under `/opt`, only what lies below a folder that has a `bin` or `lib` is each machine's own.

**Test** `mpi/files.rs`, `a_file_that_a_parameter_file_names_is_the_users_own_at_every_site`; and `mpi/named.rs` for `/opt`.

**Cost** Those files are hashed at each submission.
