# A barred user read the stage of an archived survey at a site of many nodes

**Found by** an independent test of the operator's tools.

**Seen.** Once a survey's 1,000 folders had gone, a new bar did not reach its stage, and each job on it waited for 15 seconds.

**Cause.** Every node was asked about each missing folder in a call of its own. The asker gave up on all of it, also on the export's top.

**Fix.** A host gets one call for all folders, hosts with the same disks are asked once, and after three seconds the best answers so far are given.

**Test.** None of its own, since it shows only by time. `loosened_rules_open_a_stage_whose_folders_have_gone_and_change_no_jobs_identity` takes the same path.

**Cost.** None.
