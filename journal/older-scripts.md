# The older scripts that no longer get through their set-up

Of the 248 scripts that showed bugs at f110f994, 11 fail in their set-up at 089e1c8a, and so show nothing. These tests have taken their places.
They were matched by reading each script, its page in [bugs](bugs/README.md) and the test. The bugs were not planted again to see the tests fail.

| script | test | in |
| --- | --- | --- |
| `a-resumed-reader-uses-the-outputs-from-before-a-resume` | `a_repair_that_fails_leaves_its_job_as_it_was`. A kept job is never resumed now | `jobs/chains/repairs.rs` |
| `policy-does-not-reach-a-leader-whose-disk-is-full` | `a_partners_policy_is_obeyed_while_it_cannot_be_written_and_is_saved_later` | the gateway's `site/policy_file.rs` |
| `damaged-policy-in-force-brings-back-an-old-policy` | `a_damaged_record_does_not_make_an_old_policy_the_latest` | the same |
| `k31-new-gateway-has-no-policy-while-its-partner-is-down` | `a_gateway_that_has_missed_the_last_policy_lets_nobody_run` | `operator/policy.rs` |
| `resumed-stage-is-copied-to-a-forbidden-site` | `a_resumed_job_keeps_outputs_only_by_its_exports_present_rules` | `jobs/chains/stages.rs` |
| `waiting-stage-is-copied-after-its-export-forbids-it` | `a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted` | the same |
| `k105-restart-loses-rows-in-a-stream-or-a-compressed-file` | `no_checkpoint_lacks_the_rows_of_a_cpp_stream`, `no_checkpoint_lacks_the_rows_of_an_archive_or_an_asynchronous_unit` | `mpi/checkpoints.rs` |
| `k107-disk-that-was-full-saves-an-empty-checkpoint-over-a-good-one` | `a_disk_that_has_been_full_costs_neither_a_checkpoint_nor_a_file` | `mpi/losses.rs` |
| `k107-so-it-does-with-a-shared-folder` | the same, and `a_restart_file_that_a_full_disk_has_cut_short_replaces_no_checkpoint` | `mpi/checkpoints.rs` |
| `upgrade-drops-the-saved-checkpoint-of-an-mpi-job` | `the_checkpoints_files_come_back`, a step of the upgrades' tests | `operator/earlier_releases.rs` |
| `interpreter-is-not-compared-on-a-node-that-is-short-of-descriptors` | `an_interpreter_that_is_upgraded_under_a_job_is_not_mixed`, which is new | `jobs/view.rs` |

The last had no test of its own. The new one makes no shortage: the view serves the interpreter, so no node has to open the script to learn of it.
For a traced kernel, only `an_attempt_that_could_not_be_watched_for_want_of_descriptors_does_not_count` covers a shortage.
