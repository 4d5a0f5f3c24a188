# Fuzzing past the parsers

**The problem.** Nearly every byte is parsed by postcard, TOML or another library, so fuzzing the
parsers alone says little. A well-formed value with an absurd number in it is the danger: release builds
check for overflow, and a panic stops the process.

**Chosen.** A target's input is a script of real wire values, fed to the production state machine, which
has first been brought into the middle of a job.

**A wrong guess**: that the fuzzer would find its own way in. One minute from an empty corpus found
nothing in any target. With a few well-formed scripts as seeds, the replica fell within 20 s and the
gateway within 70 s; their covered edges went from 7,271 to 10,308 and from 5,157 to 6,894 in ten minutes.
The other nine targets found nothing.

**The fix.** Two of the three panics were sums of a report's counts, and the third an order for a job
with no chunks, or too many. Saturating each sum would leave the next one to be written unguarded.
Refusing an implausible message would stall a site if an honest figure ever passed the bound. So figures
are capped once, where they enter (`schedule/src/bounds.rs`), and a gateway validates a job as the
scheduler did.

**Stored seeds went stale.** They were postcard bytes, which mean something else once a message gains a field, and
nothing says so. A script's mutator now adds steps that are made from today's types: examples written in Rust, and values
that the schema tests' tracer makes up. `values` starts from the samples in `packaging/schemas`. With no stored seed, the
replica reached 19,036 edges in 200 s and the gateway 11,400. The code has grown too, so those do not compare with the
figures above.

## Details, as of release 0.5

### Fuzzing

`make fuzz` runs every target in `testing/fuzz/` for ten minutes, as many at once as there are cores (it installs a
nightly compiler and cargo-fuzz; `scripts/fuzz TARGET…`, `FUZZ_SECONDS` and `FUZZ_JOBS` choose). A panic, an overflow, a
hang or one allocation of over 64 MiB is a finding. [The journal](checks-of-0.3-and-0.4.md#fuzzing) has the runs.

| target | bytes | fed on to |
| --- | --- | --- |
| `router` | the overlay's frames | the router and its streams |
| `values` | some 60 kinds of value on streams and ranks' sockets; enrolment requests; ranks' output; thumbnails' grids | |
| `gateway` | directives, and what nodes say | a site's leader |
| `worker` | what gateways say | a node's worker |
| `replica` | requests, reports, holdings | the scheduler and the reducer |
| `broadcast` | plans, messages, bundles | the broadcast |
| `launcher` | ELF files, PMI-1 lines | the PMI server |
| `partials` | kernels' outputs, named results, partials' files | combining, and the result |
| `disk` | the log, the blob store | replay |
| `cache` | a cache disk's log; compressed chunks | the cache's index |
| `seismic` | SEG-Y, SU | dividing, separating, joining |
| `manifest` | a job's list of input files | paging, and writing it again |
| `archive` | an archive of software, and its list of relocations | unpacking, which may change nothing outside |
| `software` | programs, image files, `pyvenv.cfg`, conda-pack's script | packing |
| `base` | ranks' queries about the user's files | serving, which may not leave the folder |
| `folder` | ranks' operations and writes, the client's listings | a site's copy of the folder, and its checkpoints |
| `changes` | a job's saved changes | the user's folder, outside which nothing may change |
| `options` | the words of `run` and `mpirun`, such as `--chunks` and `--result` | validation |
| `texts` | workloads, job files, configuration, export rules, `consortium.toml`, sites' secrets, memberships, invitations, certificates | validation, and founding a consortium |

Not fuzzed: the frames between the ranks of one job, and UCX's addresses; the requests of Linux's FUSE driver; the
channels to a sandbox and to a long-lived kernel; Slurm's answers; the daemons' own handling of the folder's and the
caches' calls, beyond their decoding; the OpenPMIx, rustls, quinn and yamux libraries; and Raft's
messages from a replica, beyond their decoding. A replica that lies in those can stop the others.
