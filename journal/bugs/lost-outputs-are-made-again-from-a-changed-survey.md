# Lost outputs were made again from a changed survey

**Found by** an independent test of chains.

**Seen** After a write that its date did not show, a reader had eight outputs of the old survey and four of the new.

**Cause** A repair verified its input only against itself.

**Fix** A repair keeps the other outputs only while stamps vouch for the input. If it has to be verified, or has been touched, every output is computed again.

**Test** `kept_outputs_never_mix_two_states_of_an_input_with_one_date`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** On a network file system, or after a `chmod`, one lost site costs the whole job. A digest of each chunk in its receipt would spare that. Not measured.
