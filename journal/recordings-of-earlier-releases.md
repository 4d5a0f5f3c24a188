# Recordings in place of earlier releases' programs

**The problem.** `make test` built releases 0.3.0, 0.4.0 and 0.5.0 from history, and today's code again under the next release's number. Release 0.6.0 would have made a fifth such build.
The last served rolling upgrades, which no release has ever used: 0.2, 0.4, 0.5 and 0.6 each took a stop. For their sake about eighty files wrapped a field in `Since` or `Requires`.

## A release talks only to itself

Those wrappers went, with the consortium's version, `upgrade finish` and the offer of two versions in a handshake. The design is that of ba894a9f, which did not land.
In postbag's Slim format a newtype and a unit take no bytes, so no stored byte changed, and the bytes that earlier releases recorded still decode.

| a value's first byte, which was the newest version that the value used | |
| --- | --- |
| always this release's | Encoded values are hashed, so the digests of stored partials would change with each release. |
| always 2 | An earlier release could not tell a newer log from a damaged one. |
| **2, but this release's in the log and in daemons' records** | Chosen. |

**The cost** is that every upgrade stops the consortium.

## The recordings

`scripts/record-release` runs the first half of each former test with the real old programs, and keeps the stopped hosts' folders. The tests' second halves are as they were.
Nine archives take 600 kB. The 20 MB result is 400 blocks of repeated text, where it was random bytes. A test takes 5 to 17 s on a busy machine, and the nine passed 20 times each beside other load.

| what a folder remembers | options | chosen |
| --- | --- | --- |
| paths, addresses and the host's name | Rewrite them, which breaks signatures and checksums. Use fixed ones under a lock, so that one hung test blocks every clone on the machine. | Namespaces. They also end every daemon with its test. |
| certificates, which last a year | Preload a false clock into every process. | Found the consortium with `--certificate-life 90years`. A machine whose clock is before the recording's date cannot open it. |
| the inode of the user's folder | Keep an image of a file system, whose mount needs root and a loop device. | A new tmpfs, which gives out the same inodes each time (Linux 5.9 and later). |

**A wrong guess.** The inode was overlooked at first. `gridspan wait` then took the folder for another, and delivered no checkpoint. The tests of 0.3 and 0.4 failed, but those of 0.5 and 0.6 passed:
their `mpirun` had already followed the files into the folder. So those two showed nothing, and each test now also fetches the checkpoint into an empty folder.

## The crate `migrate`

| option | |
| --- | --- |
| A stamp in each data folder, and the steps since that stamp | A crash, a full disk or one restored file makes the stamp lie. It would also have to be written before a daemon knows that the folder is its own. |
| **Each step knows old files by their contents, and runs at every start** | Chosen. It costs a gateway one more read of its days' accounts. |
| Rewrite the log too, and so drop five dead commands | Replicas stop with different tails, and an open job must fail at the same entry on all. Dead variants hold their places, so the crate would need a frozen copy of every type in the log. Not built. |

So the crate is small: it has the accounts of 0.5. The log's takeover stays in the catalog, and the conversions of old MPI results stay in the client, which alone has the user's folder.

## Every test that was moved, replaced or deleted

| test | now | what is no longer shown |
| --- | --- | --- |
| the six tests of `operator/earlier_releases.rs` | The same assertions on recordings, and two more tests for 0.6.0. | The old programs' set-up does not run anew each time. The user's files have new change times, so a checkpoint meets a `run.log` that seems touched, and `restamp` is left to its unit test. |
| their checks that an old client is refused, and that an old replica leaves the new disk alone | `earlier_programs_are_refused_and_cannot_harm_the_disk`, for all four releases, under `make earlier-releases`. `make test` has `every_other_release_is_refused_in_the_handshake` and `the_log_is_closed_to_earlier_releases`. | `make test` shows our half of each refusal, and not the old programs' half, which cannot change. |
| `a_new_root_waits_for_the_users_of_0_3…` | The same assertions on a recording. | |
| `upgrade::every_site_is_upgraded_and_one_rolled_back_under_a_running_night`, and the audit's part `upgrade` | Deleted with the feature. | Every real daemon restarted in turn under one night, with `upgrade wait` between. The simulator still does that. |
| the simulator's `so_do_seeds_in_which_the_consortium_is_upgraded` | `so_do_seeds_in_which_every_daemon_is_restarted_in_turn`: the same seeds' numbers, restarts and faults. | The raising of the version, which is gone. |
| `a_dead_connection_to_an_upgraded_gateway…`, `what_is_added_to_the_log_says_which_version_it_needs` | Deleted with `upgrade finish` and `Since`. | |
| `a_new_feature_is_refused_and_never_dropped` | `what_a_later_release_has_stamped_is_refused` | |
| `a_release_records_every_type_that_it_reads` | Deleted: messages are no longer recorded, so it would name them all. It checked nothing between releases. | That a new stored type has a `keep!`. A recording finds the lack only if a scene stores that type. |
| `gateways_that_have_each_heard_other_nodes_add_up_to_all` | It starts from a migrated day. `the_time_that_0_5_has_booked…` migrates a real one. | |
| the known bugs' scripts | `make known-bugs` | `make test` does not notice a script whose set-up has broken. |
