# Tests that can be trusted

**The problem.** Four of five changes were refused, each for one lab test that fails now and then. With 500 lab tests, a run passes 49 times in 50 only if a test fails once in 25,000 runs.
The work that followed 47dffda1 was refused in that way. Its tree survived and its commits did not, so it is one commit, 4d12ccf8. About 39 finds that nobody had committed are lost.

## Product bugs behind the failures

| failure | cause | test that fails every time without the fix |
| --- | --- | --- |
| `nodes_follow_their_site…` | [Two races in a gateway's replacement](bugs/replacing-a-gateway-shuts-out-its-site.md) | two in `operator/changes.rs` |
| `a_resumed_stack…` | [A cancel dropped chunks](bugs/cancel-loses-chunks-with-the-sites-leader.md) | `a_cancel_keeps_what_was_shown_as_computed…` |
| `links_full_at_4_mbit…` | [Raft's patience left out the link's queue](a-queue-that-the-receiver-sees.md) | `busy_links_that_keep_falling_to_1_mbit…` |
| `the_model_enters_each_site_once…` | [A scratch folder was left](bugs/node-leaves-an-empty-job-folder.md) | a unit test |
| `a_job_that_a_rank_submits…` | Following a log replaced a file with the same bytes | `a_text_that_a_rank_has_written_again…`, which came with 4d12ccf8 |

## Tests that were wrong

| test | what it presumed | now |
| --- | --- | --- |
| `a_large_broadcast_enters_each_site_once` | at most 1.05 copies on the wire, where headers and heartbeats grow with the time taken | Gateways count payload, and the bound is 1.025. |
| `chunks_run_only_where_they_fit…` | that costs learnt from chunks of milliseconds are even | It gives equal costs. |
| six MPI tests | where the ranks would run | They name their sites. |
| `files_that_only_one_host_can_see…` | one reason for a refusal, where an election is another | Every answer must be a refusal, until one has that reason. |
| `all_refuse_in_a_three_way_partition…` | that the wall clock does not jump | Records read it once, and go on by the monotonic clock. |

**A wrong guess.** The broadcast's payload was expected to be exactly one copy, and the bound was first 1.005. It failed with 1.021 in its third run. The broadcast may ask for one piece in fifty twice, to get round a link
that has slowed, and says so in its header. So most of the excess that had been put down to headers was that allowance.

## Lanes

A test that allows no election depends on the clock, and no change to the test can alter that. Such tests are listed with what they presume, and run last with eight cores each.

The fault scenarios had been classed as races, but belong there too. Their users start a job every four seconds whether or not the last has ended. At a load of 300 no small job ended within that time,
the queue grew to 150 jobs, and three of five scenarios ran out of patience. Jobs had not become slower: on that machine 200 tiny chunks took 4.6 and 4.8 s at 4d12ccf8, and 3.7 and 6.2 s with the contracts in a less optimised build.

`scripts/soak` is now the only runner of lab tests, so a soak runs them exactly as `make test` does. Before, ignored tests were counted as passed, and no known bug's script could fail the run.

## Not done

The harness has no gates for daemons, and jobs record no reason for an attempt or a fetch. So most of the 34 tests that race with their trigger and the 39 that demand one of several outcomes are as they were.
Four tests are still set aside: one of choked links, two of chunks that cross a link twice, and one of idle links in the simulator.
