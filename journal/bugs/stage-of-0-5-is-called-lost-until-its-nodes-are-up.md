# A stage of 0.5 was called lost until its nodes were up

**Found by** an independent test of the operator's tools.

**Seen.** Jobs failed, and the user was told to remove an intact stage.

**Cause.** A site was sure to lack a chunk once all its gateways had answered, but 0.5 kept chunks on nodes too.

**Fix.** Such a stage is not called lost until the log has each holder's word that its gateways have had all of it. Until then `status` says to start the nodes.

**Test.** `results_stages_owners_members_and_revocations_of_0_5_survive_the_break`.

**Cost.** One entry in the log for each holder. If the nodes are gone for good, readers wait until the stage is removed.
