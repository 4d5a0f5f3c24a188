# Lost outputs were not computed again after their program was upgraded

**Found by** an independent test of chains.

**Seen.** The reader failed, and nothing could bring the kept job back.

**Cause.** The repair was held to the digest that the user's machine had given for the old program.

**Fix.** A repair that fails because a file has been replaced, or because its user's own site now differs, starts once more with no outputs and no old digests.

**Test.** `all_outputs_are_computed_again_once_the_program_of_their_command_is_upgraded` and `no_random_chain_mixes_versions`.

**Cost.** All the outputs are computed again.
