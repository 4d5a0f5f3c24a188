# Files as people type them, and nodes in allocations

**Found by** scripts made after public reports, and by running job files, costs, boxes and operators' files as editors and spreadsheets save them.

| seen | cause | fix | test |
| --- | --- | --- | --- |
| Costs and boxes with a byte-order mark, blank rows, quotes or semicolons were refused, quoting a line that looked right | each had its own way to find lines | one reader, `model/src/typed.rs`. `1,5` stays refused, since it may be one cost or two | `files_are_read_as_editors_and_spreadsheets_save_them` |
| `chunks = "0"` below `[env]` became a variable, and the job ran on all chunks | TOML means that | an entry below a heading that would be valid as the job's own is refused. An inline table says that it is meant | `a_typed_file_that_could_mean_something_else_is_refused_with_the_cause` |
| A script with Windows line ends was said not to exist | the carriage return is part of its interpreter's name | refused before it is sent. It is not converted: the nodes must run the user's bytes | the same |
| `~/` was refused in job files, and never matched in `exports` or `hidden` | nothing expanded it | expanded where the file is read. `init` refuses it, since its file is for many accounts | `a_sites_paths_cannot_begin_at_a_home_folder`, and `operator/hosts.rs` |
| `init` signed an address that began with a space | only the port was checked | trimmed, and the host is checked | `spaces_around_an_address_are_dropped_and_what_can_never_be_dialled_is_refused` |
| Without `flock`, a replica blamed another replica | every error meant a held lock | the two are told apart | `a_replica_whose_file_system_has_no_locks_says_so` |
| A GPU's number could mean another card | the kernel got `CUDA_VISIBLE_DEVICES` without `CUDA_DEVICE_ORDER` | it gets the node's order, and never the user's. No real GPU was used | `a_gpu_has_one_chunk_at_a_time_unless_they_ask_for_parts` |
| An element of a Slurm array left when a sibling's time was up | `squeue` lists the whole array for one element's number | the node finds its own line | `an_element_of_an_array_takes_its_own_time_and_not_a_siblings` |
| Slurm may signal 80 s before the limit, and nodes planned to leave at 50 s | `--signal=TERM@20` may come 60 s early | the signal is no longer asked for. Leaving at 80 s would also do, and wastes 30 s more of each allocation. If `squeue` never answers, a node now has only Slurm's `KillWait` to tidy up | the existing tests under Slurm; the early signal itself was not reproduced |
| Chunks' `--mem` took all of an allocation, and the model in `/dev/shm` a quarter more | the copy's bound ignored the chunks | it is a part of what the job's chunks leave, as partials' memory already was | `operator/hosts.rs` |

**Left.** The last is reckoned for each job alone. One job's model can still be in memory while another's chunks take the rest.
