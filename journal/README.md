# The journal

One file for each key decision: the problem and how it was known, the options with their numbers, the
wrong guesses, and the choice. Each was written when the decision was made, and its figures are of that
time; [the present ones](../docs/results/performance.md) are elsewhere.

They are listed by topic. A later page may overturn an earlier one, and [the design](../docs/design/architecture.md) says what holds now.

## Dividing a night between sites

Who computes which chunks, and how the shares follow the links.

- [The first version](first-version.md)
- [Shares, three ways](shares-three-ways.md)
- [Shares are not in the log, and reducers make the result themselves](shares-outside-the-log.md)
- [One cost model for uneven nights](one-cost-model.md)
- [One ledger, one estimate of time left, one table of blame](three-ideas.md)
- [What each of the scheduler's rules pays](what-each-rule-pays.md)
- [Few large blocks](few-large-blocks.md)
- [Handing over a chunk that moves](handing-over-a-chunk.md)
- [Reading ahead with spare capacity](reading-ahead.md)
- [The scheduler's constants, and what sweeping them found](the-constants.md)

## The end of a night

Where the time above the floor goes.

- [Which chunks are left for the end](the-last-chunks.md)
- [Where the worst nights lose their time](the-worst-nights.md)
- [Real nights against simulated ones](real-against-simulated.md)

## Slots, queues and fair shares

What happens inside a site, and between users.

- [One site leader on slots](one-leader-on-slots.md)
- [A leader's work for one event](work-for-one-event.md)
- [A chunk on several nodes, and nodes that leave](teams-and-allocations.md)
- [Sharing a GPU](sharing-a-gpu.md)
- [Shares, starvation and overload](shares-starvation-and-overload.md)
- [A small job behind a night](a-small-job-behind-a-night.md)
- [One job's endless chunk, and the job beside it](a-chunk-that-never-ends.md)
- [Stalled jobs, and sites' counts under a new scheduler](stalled-jobs-and-lost-counts.md)

## Moving surveys and models

One path for bulk bytes, and the caches along it.

- [One store, one request, one fetcher](one-store-one-request-one-fetcher.md)
- [Moving chunks, the cache and uploads onto the store](the-rest-onto-the-store.md)
- [What else left the survey's site](what-else-left-the-holder.md)
- [Every gateway carries bulk](every-gateway-carries-bulk.md)
- [A broadcast travels on many trees](many-broadcast-trees.md)
- [How bytes leave a site's files](reading-exports-and-spreading-files.md)
- [A box of the model for each shot](a-box-for-each-shot.md)
- [Compressing shots for full links](compressing-shots.md)
- [A cache that asks before each use](a-cache-that-asks-first.md)
- [A chunk that crosses twice](a-chunk-that-crosses-twice.md)
- [Warming the caches between jobs](warming-between-jobs.md)
- [Making a gateway's memory add up](a-gateways-memory.md)

## Combining and saving results

How partials are summed, sent and kept.

- [The fixed tree, or an exact sum](the-fixed-tree-or-an-exact-sum.md)
- [A partial is a kernel's output with an index behind it](partials-in-the-kernels-own-format.md)
- [Partials in memory](partials-in-memory.md)
- [Partials behind thin links, and costs that spread](partials-behind-thin-links.md)
- [Results that cross once](results-that-cross-once.md)
- [Partials that are passed on as they arrive](partials-passed-on-as-they-arrive.md)
- [Saving a result quickly](saving-a-result-quickly.md)
- [Named results, subsets and tasks](named-results-subsets-and-tasks.md)
- [Keeping finished work](keeping-finished-work.md)
- [Computing only what has changed](computing-only-what-changed.md)

## Links between sites

Routing, measuring and congestion control.

- [Routes without a plan: queues as prices](queues-as-prices.md)
- [Probing links, and finding shared uplinks](probes-and-shared-uplinks.md)
- [Noticing a lost neighbour](noticing-a-lost-neighbour.md)
- [Pacing the links above BBR](pacing-above-bbr.md)
- [Braking a slow link](braking-a-slow-link.md)
- [QUIC, and one controller for each link](quic-and-one-controller.md)
- [The ring that collapsed, and TCP first](the-ring-that-collapsed.md)
- [Delay is no refusal](delay-is-no-refusal.md)
- [When UDP fails after the handshake, and links at rest](when-udp-fails-late.md)
- [What a gateway's processor does](what-a-gateways-processor-does.md)
- [Sharing a link with other people](sharing-a-link.md)
- [Thin links and several pairs of gateways](thin-links-and-several-pairs.md)

## Replicas, and parts that fail

Consensus on disks that lie, and hosts that are slow without being dead.

- [Disks that come back old](disks-that-come-back-old.md)
- [Raft without its clock](raft-without-its-clock.md)
- [Refused, or unknown: what a client may say, and how soon](three-or-four.md)
- [A scheduler that falls behind, and stays there](a-starved-scheduler.md)
- [Changing the replicas without breaking promise 1](changing-the-replicas.md)
- [Finding sick parts, and going round them](sick-parts.md)

## Wrong answers with exit 0

Ways in which a job could have succeeded on the wrong bytes, and how each was closed.

- [A survey that stamps cannot watch, and other ways to exit 0](a-survey-that-stamps-cannot-watch.md)
- [One rule for files that must not change](one-rule-for-unchanged-files.md)
- [Hashing beside the job, without slowing it](hashing-beside-the-job.md)
- [A glob, when a host does not answer](globs-and-silent-hosts.md)
- [A model that changes on a disk](a-model-that-changes-on-a-disk.md)
- [One seal for a host's files](one-seal.md)
- [A write that fails unnoticed](a-write-that-fails-unnoticed.md)
- [A site that does nothing, and does it fastest](a-site-that-does-nothing.md)
- [What a kernel uses from outside its job](what-a-kernel-uses-from-outside.md)
- [Seismic files that were wrong with exit 0](wrong-seismic-files.md)

## Inputs, kernels and their software

What a user's program is given, and how it gets there.

- [Splitting SEG-Y and SU without a rewrite](seismic-files-without-a-rewrite.md)
- [A manifest for the inputs](a-manifest-for-the-inputs.md)
- [Software that travels](software-that-travels.md)
- [Running what the user's shell would](the-users-environment.md)
- [What travels with a Python function, and where a trivial job's time goes](what-travels-with-a-python-function.md)
- [What a chunk costs a kernel that stays alive](long-lived-kernels-from-c-and-python.md)
- [Kernels that stay warm between jobs](warm-kernels.md)
- [Keeping what a kernel compiles](compiled-code.md)
- [Following one shot](following-one-shot.md)
- [One job's result as the next one's input](one-result-as-the-next-input.md)
- [A picture of a job](a-picture-of-a-job.md)

## Sandboxes, keys and rules

Who may do what.

- [A subreaper and a fence for each kernel](a-warden-for-each-kernel.md)
- [A sandbox for each slot](a-sandbox-for-each-slot.md)
- [A sandbox that starts empty](a-sandbox-that-starts-empty.md)
- [One authority, and a signed membership](one-registrar-and-a-charter.md)
- [Each gateway is its site's issuer, and the root key stays offline](each-gateway-issues.md)
- [An export's rules lie in the export](rules-that-lie-in-the-export.md)

## Running a consortium

Installing, joining and upgrading.

- [A site's policy, eviction, quotas and expiry](a-site-has-a-say.md)
- [Who has used what](who-used-what.md)
- [A long queue and a long history](long-queues.md)
- [One file, one secret a site, one command a host](one-file-and-one-secret.md)
- [One build for the wheel and the tarball](one-build-for-the-wheel-and-the-tarball.md)
- [Formats that grow, and releases that replace each other](formats-that-grow.md)

## MPI: starting and connecting ranks

An unchanged program as one world across the sites.

- [A tunnel between ranks, not addresses](a-tunnel-between-ranks.md)
- [Starting 3,000 ranks on one machine](starting-three-thousand-ranks.md)
- [Running the MPI that the program has](mpi-versions.md)
- [Shared memory between the ranks of a node, and eager sends between sites](mpi-shared-memory.md)
- [A site's own transports](a-sites-own-transports.md)
- [A waiting rank spins first, unless its core is wanted](spin-before-sleeping.md)
- [Whose fault a dead rank is](whose-fault-a-dead-rank-is.md)
- [`-N`, and the options that people type by habit](mpirun-options.md)

## MPI: collectives

Each byte enters each site once.

- [The fast tier is point-to-point, and communicators are named on first use](collectives-without-new-communicators.md)
- [Non-blocking collectives run on threads that stay out of the vendor's MPI](progress-without-the-vendor.md)
- [Open MPI's communicators in two wide-area steps](communicators-in-two-steps.md)
- [Who owns a stripe of a reduction, and how values get there](who-owns-a-stripe.md)
- [Floating-point reductions within a site](reductions-within-a-site.md)
- [Why 8 MB entered a site up to ten times at 3,000 ranks](three-thousand-busy-ranks.md)

## MPI: the job's folder

One file system for ranks that have none in common.

- [A job's folder: FUSE, interposition, or somebody else's file system](fuse-or-interposition.md)
- [One log for a job's folder, and a clock on the messages](one-log-for-a-folder.md)
- [The user's files under an MPI job, and the way back](the-base-layer.md)
- [A tree of readers inside each site](a-tree-of-readers.md)
- [Three ways to the user's files, and one way back](three-ways-to-the-users-files.md)
- [A fast folder: leases, late syncs and reading ahead in software](a-fast-folder.md)
- [Rows of ranks that take no checkpoints, and files that an argument names](rows-and-named-files.md)
- [Reading the MPI code for wrong answers](the-files-of-an-mpi-job.md)
- [What an MPI job loses, and how it knows](what-an-mpi-job-loses.md)
- [Checking a job's folder against one machine](a-folder-against-one-machine.md)

## The simulator

The real decisions in virtual time, and the bugs that its seeds found.

- [A fluid for the fabric](a-fluid-for-the-fabric.md)
- [What the simulator found](what-the-simulator-found.md)
- [Hung samples, old failures and late requests](hung-samples-and-late-requests.md)
- [Ranks in the simulator](ranks-in-the-simulator.md)
- [What seeds with node sets and MPI jobs found](what-seeds-with-node-sets-found.md)
- [What the last checks found](the-last-checks.md)

## The lab, and faults in real processes

Emulated sites, and how they are attacked.

- [Shaping links in user space](shaping-links-in-user-space.md)
- [In the lab, a host is a thread](a-host-is-a-thread.md)
- [A lab from Python](a-lab-from-python.md)
- [Checking a paced night, and timing the peer fairly](checking-a-paced-night.md)
- [Sizing the demo's migration](sizing-the-demo.md)
- [Breaking real processes](breaking-real-processes.md)
- [Attacking the ranks](attacking-the-ranks.md)
- [One vocabulary of faults, and scripts that fail without their fixes](one-vocabulary-of-faults.md)
- [Fuzzing past the parsers](fuzzing-past-the-parsers.md)
- [An audit that demands answers](an-audit-that-demands-answers.md)

## The code and its documents

Layout, names and guides.

- [A layout and names for newcomers](a-layout-and-names.md)
- [A site from the same pages](a-site-from-the-same-pages.md)
- [Guides as recipes, and a test that follows them](recipes-that-are-run.md)

## Records of earlier releases

Every run, also the bad ones.

- [Earlier measurements](earlier-measurements.md)
- [Earlier campaigns of faults](earlier-campaigns.md)
- [Earlier audits, and the fault tests that were changed](earlier-audits.md)
