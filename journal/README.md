# The journal

One file for each key decision: the problem and how it was known, the options with their numbers, the
wrong guesses, and the choice. Each was written when the decision was made, and its figures are of that
time; [the present ones](../docs/results/performance.md) are elsewhere.

## Read these twelve first

They explain most of why Gridspan is as it is. [The architecture](../docs/design/architecture.md) has the words that they use.

| the decision | why it matters |
| --- | --- |
| 1. [Sum in a fixed tree](the-fixed-tree-or-an-exact-sum.md) | The tree makes every chunk count once and fixes the bits, but lets a site add up only neighbours. An exact sum was weighed against it. |
| 2. [Keep the schedule out of the log](shares-outside-the-log.md) | Since no schedule can change the answer, work moves between sites without waiting for consensus. |
| 3. [Order the tree's leaves by place](leaves-in-the-order-of-their-places.md) | In the order in which a ship sails them, the shots put 17 to 24 images on the links. |
| 4. [Give the scheduler three ideas](three-ideas.md) | One ledger, one estimate of the time left and one table of blame replaced a tangle of flags and timers. |
| 5. [Route each segment by its queues](queues-as-prices.md) | Direct links alone cannot come within 1.35 times the floor, and a plan of routes is too old to follow. |
| 6. [Control congestion once for each link](quic-and-one-controller.md) | Five mechanisms had each fought Linux's own controller. |
| 7. [Let receivers pull](one-store-one-request-one-fetcher.md) | When senders decided who got what, one slow host or link left whole sites idle. |
| 8. [Make large results in tiles](results-in-tiles.md) | Every replica had copied every partial, which cost far more than the result itself. |
| 9. [Suspect every restarted disk](disks-that-come-back-old.md) | Raft assumes that a disk never forgets, and a restored backup breaks that silently. |
| 10. [Judge each attempt by itself](an-attempt-is-judged-by-itself.md) | 3,298 lines that guessed whether an output looked usual still gave wrong results. A stated contract replaced them. |
| 11. [Treat an MPI restart as a crash](a-restart-is-a-crash.md) | A checkpoint that was put together from each rank's own moment could be a state that never existed. |
| 12. [Start each sandbox empty](a-sandbox-that-starts-empty.md) | No list of what to hide can be complete, and the first one let a kernel read the consortium's keys. |

The rest of this page lists every entry, by subject. Bugs that have been fixed since 6ee5efc3 have [a folder of their own](bugs/README.md). [The work that CI refused](the-work-that-was-refused.md) says what was kept of it.

## Contracts in place of guesses

- [One register of reads](one-register-of-reads.md)
- [An attempt is judged by itself](an-attempt-is-judged-by-itself.md)
- [When an output is complete](when-an-output-is-complete.md)
- [A restart is a crash](a-restart-is-a-crash.md)
- [Joining stores through a mapping](joining-stores-through-a-mapping.md)
- [Python's state is exact, or refused](python-state-is-exact-or-refused.md)
- [Python by name, and plain calls](python-by-name-and-plain-calls.md)
- [Believing seismic headers](believing-seismic-headers.md)
- [Landlock over the namespaces](landlock-over-the-namespaces.md)
- [Tracing ranks](tracing-ranks.md)
- [Which number is the step](which-number-is-the-step.md)
- [Six wrong answers that stay](six-wrong-answers-that-stay.md)
- [Small losses that stay](small-losses-that-stay.md)

## The night

- [The first version](first-version.md)
- [Shares, three ways](shares-three-ways.md)
- [Shares are not in the log, and reducers make the result themselves](shares-outside-the-log.md)
- [The rooms](the-rooms.md)
- [The mechanisms in detail](the-mechanisms-in-detail.md)
- [What the log hosts were reading](what-the-log-hosts-were-reading.md)
- [Packing short rows](packing-short-rows.md)
- [Long runs](long-runs.md)
- [Who reads each file](who-reads-each-file.md)
- [Loading a node's next chunk ahead](loading-ahead.md)
- [Reading a survey at several places](reading-at-several-places.md)
- [A handshake for each hash](a-handshake-for-each-hash.md)
- [One import for all jobs](one-import-for-all-jobs.md)
- [Every gateway carries bulk](every-gateway-carries-bulk.md)
- [Finding sick parts, and going round them](sick-parts.md)
- [Overload slows, and destroys nothing](overload-destroys-nothing.md)
- [One store, one request, one fetcher](one-store-one-request-one-fetcher.md)
- [What "one store" came to](what-one-store-came-to.md)
- [Compressing shots for full links](compressing-shots.md)
- [Reading ahead with spare capacity](reading-ahead.md)
- [Real nights against simulated ones](real-against-simulated.md)
- [A simulator with machines](a-simulator-with-machines.md)
- [Which chunks are left for the end](the-last-chunks.md)
- [Where the worst nights lose their time](the-worst-nights.md)
- [One cost model for uneven nights](one-cost-model.md)
- [A site that does nothing, and does it fastest](a-site-that-does-nothing.md)
- [One ledger, one estimate of time left, one table of blame](three-ideas.md)
- [Few large blocks](few-large-blocks.md)
- [A survey's geometry, and the smallest output](a-surveys-geometry.md)
- [Leaves in the order of their places](leaves-in-the-order-of-their-places.md)
- [The end of the league](the-end-of-the-league.md)
- [What a cut costs](what-a-cut-costs.md)
- [Handing over a chunk that moves](handing-over-a-chunk.md)
- [Partials behind thin links, and costs that spread](partials-behind-thin-links.md)
- [Dense results behind thin links](dense-results-behind-thin-links.md)
- [The fixed tree, or an exact sum](the-fixed-tree-or-an-exact-sum.md)
- [A broadcast travels on many trees](many-broadcast-trees.md)
- [A cache that asks before each use](a-cache-that-asks-first.md)
- [Warming the caches between jobs](warming-between-jobs.md)
- [Saving a result quickly](saving-a-result-quickly.md)
- [Results that cross once](results-that-cross-once.md)
- [One site leader on slots](one-leader-on-slots.md)
- [A leader's work for one event](work-for-one-event.md)
- [Shares, starvation and overload](shares-starvation-and-overload.md)
- [A small job behind a night](a-small-job-behind-a-night.md)
- [One job's endless chunk, and the job beside it](a-chunk-that-never-ends.md)
- [A queued job is a row in the catalog](a-queued-job-is-a-row.md)
- [More users than slots](more-users-than-slots.md)
- [Flows on the log's thread](flows-on-the-logs-thread.md)
- [A plan that pays for partials](a-plan-that-pays-for-partials.md)
- [One partial at the end](one-partial-at-the-end.md)
- [Keeping finished work when nodes are taken](lent-nodes.md)
- [The night on separate machines](the-night-on-separate-machines.md)
- [Where the time goes at full size](where-the-time-goes-at-full-size.md)
- [The second table at full size](the-second-table-at-full-size.md)
- [The third table at full size](the-third-table-at-full-size.md)
- [The fourth table at full size](the-fourth-table-at-full-size.md)
- [The fifth table at full size](the-fifth-table-at-full-size.md)
- [An honest limit](an-honest-limit.md)

## Large results

- [Results in tiles](results-in-tiles.md)
- [Who makes a tile, and when it crosses](who-makes-a-tile.md)
- [One home for a partial](one-home-for-a-partial.md)
- [A guard on the way back](a-guard-on-the-way-back.md)
- [Tiles from a partial that is still arriving](tiles-from-a-partial-that-is-arriving.md)
- [Uploads wait their turn](uploads-wait-their-turn.md)
- [Copies of stragglers leave pieces](copies-of-stragglers-leave-pieces.md)
- [Store hosts](store-hosts.md)
- [New copies are reread first](new-copies-are-reread-first.md)
- [Fetching in stripes](fetching-in-stripes.md)
- [Reserving room](reserving-room.md)
- [Huge pages for a kernel's output](huge-pages-for-outputs.md)
- [What a node and a fetch spend](what-a-node-and-a-fetch-spend.md)

## Short jobs

- [Small files and results ride in the log](small-blobs-ride-in-the-log.md)
- [A short job repeats nothing](a-short-job-repeats-nothing.md)
- [A warm job's timeline](a-warm-jobs-timeline.md)
- [Two writes a job, and why unsaved steps keep their own path](two-writes-a-job.md)
- [What a short job did eight times](what-a-short-job-did-eight-times.md)
- [A saved step's timeline](a-saved-steps-timeline.md)
- [A round too many](a-round-too-many.md)
- [A survey's index](a-surveys-index.md)
- [A lease is a job that computes nothing](a-lease-is-a-job-that-computes-nothing.md)

## The fabric

- [Fast links](fast-links.md)
- [Fast, long links](fast-long-links.md)
- [Relays give credit](relays-give-credit.md)
- [Work that grows with the links](work-that-grows-with-the-links.md)
- [A queue that the receiver sees](a-queue-that-the-receiver-sees.md)
- [The queue on the way back](the-queue-on-the-way-back.md)
- [Routes without a plan: queues as prices](queues-as-prices.md)
- [Pacing the links above BBR](pacing-above-bbr.md)
- [Probing links, and finding shared uplinks](probes-and-shared-uplinks.md)
- [Links that stayed slow](links-that-stayed-slow.md)
- [Noticing a lost neighbour](noticing-a-lost-neighbour.md)
- [One failure detector](one-failure-detector.md)
- [Making a gateway's memory add up](a-gateways-memory.md)
- [Braking a slow link](braking-a-slow-link.md)
- [QUIC, and one controller for each link](quic-and-one-controller.md)
- [The ring that collapsed, and TCP first](the-ring-that-collapsed.md)
- [Sharing a link with other people](sharing-a-link.md)
- [Thin links and several pairs of gateways](thin-links-and-several-pairs.md)
- [Control always passes](control-always-passes.md)

## Faults, and proof

- [Gateways witness the log](gateways-witness-the-log.md)
- [Attacking tiles, chains and leases](attacking-tiles-chains-and-leases.md)
- [Checks of 0.7](checks-of-0.7.md): what the audit found after four releases
- [Measurements](measurements-of-0.3-and-0.4.md) and [checks](checks-of-0.3-and-0.4.md) of 0.3 and 0.4
- [Measurements of 0.5 to 0.7](measurements-of-0.5-to-0.7.md), and [timing 0.7 beside the others](beside-the-others.md)
- [Tests that can be trusted](tests-that-can-be-trusted.md), and [every failure that was seen](tests-that-failed-once.md)
- [Disks that come back old](disks-that-come-back-old.md)
- [Raft without its clock](raft-without-its-clock.md)
- [Refused, or unknown: what a client may say, and how soon](three-or-four.md)
- [A fluid for the fabric](a-fluid-for-the-fabric.md)
- [What the simulator found](what-the-simulator-found.md), and [its long runs](the-simulators-long-runs.md)
- [Hung samples, old failures and late requests](hung-samples-and-late-requests.md)
- [Ranks in the simulator](ranks-in-the-simulator.md)
- [What seeds with node sets and MPI jobs found](what-seeds-with-node-sets-found.md)
- [What the last checks found](the-last-checks.md)
- [Breaking real processes](breaking-real-processes.md)
- [A scheduler that falls behind, and stays there](a-starved-scheduler.md)
- [Attacking the ranks](attacking-the-ranks.md)
- [One vocabulary of faults, and scripts that fail without their fixes](one-vocabulary-of-faults.md)
- [Fuzzing past the parsers](fuzzing-past-the-parsers.md)
- [A shorter test run](a-shorter-test-run.md), and [recordings in place of earlier releases](recordings-of-earlier-releases.md)
- [Schedules that fail a test](schedules-that-fail-a-test.md)
- [A third attempt to break the contracts](a-third-break.md)
- [A break for the fixes](a-break-for-the-fixes.md)
- [A host stops counting before it leaves](a-host-stops-counting-before-it-leaves.md)
- [Witnesses of a start](witnesses-of-a-start.md)
- [Gateways vouch for a disk](gateways-vouch-for-a-disk.md)
- [A job that cannot run gives way](a-job-that-cannot-run-gives-way.md)
- [A stage that loses copies](a-stage-that-loses-copies.md)
- [Reopening a job](reopening-a-job.md)
- [The closing check](the-closing-check.md)
- [State outside the user's modules](state-outside-the-users-modules.md)
- [Comparing sites by default](comparing-sites-by-default.md)
- [The rules of kept outputs](rules-of-kept-outputs.md)
- [Searching all that a sandbox shows](searching-all-that-a-sandbox-shows.md)
- [A search that is told of changes](a-search-that-is-told-of-changes.md)
- [Which gaps in the guards remain](which-gaps-in-the-guards-remain.md)
- [What the fixes of 0.6 cost](what-the-fixes-of-0.6-cost.md)
- [Notice for lent nodes](notice-for-lent-nodes.md)
- [Checkpoints within a chunk](checkpoints-within-a-chunk.md)
- [Failing fast](failing-fast.md)

## Files and kernels

- [The files that kernels leave ride in a concatenated result](files-that-kernels-leave.md)
- [A partial is a kernel's output with an index behind it](partials-in-the-kernels-own-format.md)
- [How bytes leave a site's files](reading-exports-and-spreading-files.md)
- [A model that changes on a disk](a-model-that-changes-on-a-disk.md)
- [A glob, when a host does not answer](globs-and-silent-hosts.md)
- [Stalled jobs, and sites' counts under a new scheduler](stalled-jobs-and-lost-counts.md)
- [A write that fails unnoticed](a-write-that-fails-unnoticed.md)
- [A survey that stamps cannot watch, and other ways to exit 0](a-survey-that-stamps-cannot-watch.md)
- [Hashing beside the job, without slowing it](hashing-beside-the-job.md)
- [Splitting SEG-Y and SU without a rewrite](seismic-files-without-a-rewrite.md)
- [A subreaper and a fence for each kernel](a-warden-for-each-kernel.md)
- [A sandbox for each slot](a-sandbox-for-each-slot.md)
- [Partials in memory](partials-in-memory.md)
- [What a chunk costs a kernel that stays alive](long-lived-kernels-from-c-and-python.md)
- [What travels with a Python function, and where a trivial job's time goes](what-travels-with-a-python-function.md)
- [Named results, subsets and tasks](named-results-subsets-and-tasks.md)
- [Kernels that stay warm between jobs](warm-kernels.md)
- [Software that travels](software-that-travels.md)
- [A chunk on several nodes, and nodes that leave](teams-and-allocations.md)

## MPI

- [Ranks' bulk on every gateway, and what a gateway's death still costs](ranks-bulk-on-every-gateway.md)
- [Placing ranks by speed](placing-ranks-by-speed.md)
- [Legs, and mappings that are refused](legs-and-refused-mappings.md)
- [The leftovers of a cancel](leftovers-of-a-cancel.md)
- [Scratch of ranks that work in place](scratch-of-ranks-in-place.md)
- [Races in the MPI tests](races-in-the-mpi-tests.md)
- [The collectives' measurements, up to 0.4](measurements-of-the-collectives.md)
- [A tunnel between ranks, not addresses](a-tunnel-between-ranks.md)
- [Starting 3,000 ranks on one machine](starting-three-thousand-ranks.md)
- [Why 8 MB entered a site up to ten times at 3,000 ranks](three-thousand-busy-ranks.md)
- [The fast tier is point-to-point, and communicators are named on first use](collectives-without-new-communicators.md)
- [Non-blocking collectives run on threads that stay out of the vendor's MPI](progress-without-the-vendor.md)
- [Open MPI's communicators in two wide-area steps](communicators-in-two-steps.md)
- [Who owns a stripe of a reduction, and how values get there](who-owns-a-stripe.md)
- [A waiting rank spins first, unless its core is wanted](spin-before-sleeping.md)
- [Whose fault a dead rank is](whose-fault-a-dead-rank-is.md)
- [Reading the MPI code for wrong answers](the-files-of-an-mpi-job.md)
- [One log for a job's folder, and a clock on the messages](one-log-for-a-folder.md)
- [What an MPI job loses, and how it knows](what-an-mpi-job-loses.md)
- [The user's files under an MPI job, and the way back](the-base-layer.md)
- [A tree of readers inside each site](a-tree-of-readers.md)
- [Running the MPI that the program has](mpi-versions.md)
- [Shared memory between the ranks of a node, and eager sends between sites](mpi-shared-memory.md)
- [A site's own transports](a-sites-own-transports.md)
- [Collectives are planned from agreed measurements](collectives-by-predicted-time.md)
- [A leader's cable carries about two copies](a-leaders-cable.md)
- [Several ranks speak for a site, and a root's blocks take turns](several-speakers-a-site.md)
- [Floating-point reductions within a site](reductions-within-a-site.md)
- [`-N`, and the options that people type by habit](mpirun-options.md)
- [A job's folder: FUSE, interposition, or somebody else's file system](fuse-or-interposition.md)
- [Checking a job's folder against one machine](a-folder-against-one-machine.md)
- [A trial of the mount: can kernels read through it?](a-trial-of-the-mount.md)
- [A view for kernels](a-view-for-kernels.md)
- [The view becomes the default](the-view-by-default.md)
- [Searching the view, and why the tracer stays](searching-the-view.md)
- [Several ranks on a node](several-ranks-on-a-node.md)
- [The older scripts that no longer get through their set-up](older-scripts.md)

## The lab

- [Shaping links in user space](shaping-links-in-user-space.md)
- [In the lab, a host is a thread](a-host-is-a-thread.md)
- [A lab from Python](a-lab-from-python.md)
- [Checking a paced night, and timing the peer fairly](checking-a-paced-night.md)
- [Sizing the demo's migration](sizing-the-demo.md)

## Inputs, and work that is kept

- [Chains, intermediate jobs and stages are one mechanism](receipts-for-kept-outputs.md)
- [A manifest for the inputs](a-manifest-for-the-inputs.md)
- [Keeping finished work](keeping-finished-work.md)
- [Seismic files that were wrong with exit 0](wrong-seismic-files.md)
- [A box of the model for each shot](a-box-for-each-shot.md)
- [Tiles down trees of hosts](tiles-down-trees.md)
- [Every gateway reads the model](every-gateway-reads-the-model.md)
- [Computing only what has changed](computing-only-what-changed.md)
- [Following one shot](following-one-shot.md)
- [Objects and slabs are listed as files](objects-and-slabs-are-files.md)
- [Saying what a job waits for](saying-what-a-job-waits-for.md)

## Running a consortium

- [A site keeps its own accounts](a-site-keeps-its-own-accounts.md)
- [A site's leader enforces its policy](a-sites-leader-enforces-its-policy.md)
- [One authority, and a signed membership](one-registrar-and-a-charter.md)
- [Each gateway is its site's issuer, and the root key stays offline](each-gateway-issues.md)
- [One file, one secret a site, one command a host](one-file-and-one-secret.md)
- [One build for the wheel and the tarball](one-build-for-the-wheel-and-the-tarball.md)
- [Changing the replicas without breaking promise 1](changing-the-replicas.md)
- [A second break, at 0.5](a-second-break.md)
- [Formats that grow, and releases that replace each other](formats-that-grow.md)

## Whose data it is

- [An export's rules lie in the export](rules-that-lie-in-the-export.md)

## The code

- [A layout and names for newcomers](a-layout-and-names.md)
- [A site from the same pages](a-site-from-the-same-pages.md)
- [A manual in three layers](a-manual-in-three-layers.md)
- [A picture of a job](a-picture-of-a-job.md)
- [A table for every job](a-table-for-every-job.md)
- [The scheduler's constants, and what sweeping them found](the-constants.md)
- [Running what the user's shell would](the-users-environment.md)
- [A sandbox that starts empty](a-sandbox-that-starts-empty.md)
- [One seal for a host's files](one-seal.md)
- [What a kernel uses from outside its job](what-a-kernel-uses-from-outside.md)
- [Three ways to the user's files, and one way back](three-ways-to-the-users-files.md)
- [Keeping what a kernel compiles](compiled-code.md)
- [Sharing a GPU](sharing-a-gpu.md)
- [Where the documents disagreed, and the promises that were weakened](where-the-documents-disagreed.md)
