# `--cancel-on-signal` cancelled another job of that id

**Found by** the outside test of the clients.

**Seen.** A `run` that was interrupted while it still sent its files cancelled a different job, which was running under its id.

**Cause.** The signal's handler cancelled by name, whether or not the command had submitted anything.

**Fix.** The client records how far its submission has got, and cancels only the job that it made or attached to. `mpirun` shares the code.

**Test.** `a_client_that_has_submitted_nothing_cancels_nothing`, in `crates/api/client/tests/scripted/identities.rs`.

**Cost.** None.
