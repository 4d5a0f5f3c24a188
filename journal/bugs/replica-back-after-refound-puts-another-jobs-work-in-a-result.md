# After `--refound` a result held another job's work

**Found by** the outside test of the operator's tools.

**Seen.** Two of three replicas were lost during a job of which the third had not heard. After `--refound` another user's job got the same number. A lost replica came back with its disk, and half of the new result's cells were the lost job's.

**Cause.** Folders of partials, and their seals, name a job by its number, and the refounded log went on counting from the last number that its survivor knew.

**Fix.** `--refound` writes an entry that passes over between one and nine billion numbers, at random. The returning replica's folders belong to no job, and it deletes them.

**Test.** `a_refounded_log_passes_over_the_numbers_of_the_jobs_that_it_may_have_lost` in `testing/system/tests/replicas.rs`, and `a_refounded_log_gives_out_no_number_that_a_lost_replica_may_know`, in `crates/core/scheduler/src/replica/tests/requests.rs`. `an_operator_can_found_anew_on_one_survivor` in the consensus crate shows that every replica applies the entry.

**Cost.** Jobs' numbers have ten digits afterwards. The log has a new kind of entry, which only `--refound` writes, and which earlier builds cannot read.
