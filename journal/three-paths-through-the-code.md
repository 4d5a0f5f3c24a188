# Three paths through the code

[The architecture](../docs/design/architecture.md) gives the outline. This page follows a chunk, a broadcast and a write through the files of release 0.5.

## The path of one chunk

Each step is decided by a state machine in `crates/core/scheduler/src`, and done by the daemon. Other paths begin with
their crate's name and leave out `src`.

| | what happens | decided in `scheduler` | done in |
| --- | --- | --- | --- |
| 1 | The client has the survey split where it lies, saves the list of files (the **manifest**) on the replicas unless it is short, and submits the job, which only names it. The log commits the job. | `replica/{validate,requests}.rs`, `catalog.rs` | `client/{describe,survey,submit}.rs`, `daemon/gateway/client_api`, `storage/input`, `wal` |
| 2 | Each site's leader pulls the model's blocks from the other sites, and its hosts pull them from each other and from it ([one data path](one-store-one-request-one-fetcher.md)). | `gateway/hosts.rs`, and the crate `fetch` | `daemon/download.rs`, `daemon/gateway/broadcast`, `daemon/node/{prepare,copy}.rs`, `blob` |
| 3 | The scheduler admits the job from its user's queue. From measured links, the sites' paces and the chunks' costs, it finds the earliest time at which all sites can finish, and each one's share. Samples show it where the survey is costly. | `scheduler/{fairness,forecast}.rs`, `gateway/pace.rs`, and the crate `planner` | |
| 4 | Our chunk is assigned to a site, in an aligned block. Costly chunks go first. Until a node starts it, it may move to another site, which is told only once the old one has given it up. | `planner/assign.rs`, `scheduler/{ledger,stealing}.rs` | `daemon/replica/messages.rs` |
| 5 | The site leader looks it up in the manifest, and asks the survey's site for it: at full priority if it is wanted within seconds, and else with what the links have to spare. The site's least busy gateway fetches and keeps it. A chunk of the site's own stays in its file. | `gateway/{prefetcher,stripes}.rs` | `daemon/gateway/{manifest,fetch,holds,buffer}.rs` |
| | If the site's cache has it, the survey's site is asked only for its hash, and the node reads it from the cache host. Otherwise it is cached as it arrives. | `cache` | `daemon/gateway/cache`, `daemon/cache` |
| 6 | A gateway there reads it, or has a host read it, unless the file has changed. Each segment takes the route on which it will arrive first. | | `daemon/gateway/exports.rs`, `daemon/reading`, `transport/route` |
| 7 | A slot comes free, and our job has the best claim on it. The chunk is dispatched there, beside its neighbours. The node loads it from the gateway or host that the leader names, and runs the kernel in a sandbox. The output is a leaf partial. | `gateway/leader/{ranking,dispatch}.rs`, `gateway/job/placement.rs`, `worker` | `daemon/node/{load,input,compute}.rs`, `executor`, `storage/partial/{set,leaf}.rs` |
| | If the attempt is late, another runs beside it, at this site or another. If it fails three times, the site gives the chunk up and other sites try it, until it succeeds or is condemned. | `gateway/job/{attempts,review,health}.rs`, `scheduler/{backups,failures,skips}.rs` | |
| 8 | Whenever siblings are in the site, the holder of the largest fetches the others and makes their ancestor. | `gateway/partials.rs` | `daemon/node/{combine,parts}.rs`, `storage/partial/{resident,merge}.rs` |
| 9 | A partial is uploaded once it can grow no further, holds enough of the site's work to be worth its trip, would leave the job's end much to send, or is on a node that must soon leave. It goes to the site's own reducer, or else to the one that can pass it on soonest. A wide one goes to any replica at its own site. | `gateway/{partials,uploading}.rs`, `scheduler/reducers.rs` | `daemon/gateway/upload.rs`, `daemon/replica/partials.rs` |
| 10 | The other reducers copy it, or if it is wide, the tiles' owners fetch its slices. Once replicas at two sites have it, the node discards it. The parts of the result that it has changed are made again. | `reducer/{pulls,partial_set}.rs`, `scheduler/reducers.rs` | `daemon/replica/{partials,tiles}.rs`, `storage/partial/tiled.rs` |
| 11 | Once every chunk is in, each reducer makes or copies what is left, and syncs the result. | `reducer/partial_set.rs` | `daemon/replica/reducer_io`, `storage/partial/{tiled,finish}.rs`, `storage/blob_store` |
| 12 | When a majority, at two sites or more, has the same digest, and the job's files are known not to have changed under it, the log commits the digest and the job is done. The remaining replicas copy the result. | `scheduler/{reducers,verification,ending}.rs`, `replica/scrubber.rs` | `daemon/replica/{disk,blobs}.rs` |
| 13 | The client, which has been waiting, streams the result from the replicas through a gateway, checks its digest, and renames the file into place. | `replica/requests.rs` | `client/{fetch,output}.rs`, `daemon/gateway/client_api` |

A job that ends without a result is **salvaged**: its sites stop their kernels and upload what is finished, and the reducers
leave those partials on their disks. Each partial carries a digest of the input that it was made from, so a job that
**resumes** it, under a new number, inherits only those that still fit (`protocol/recovery.rs`, `scheduler/{salvage,inheritance,skips}.rs`).

An `--incremental` job inherits in the same way, from the last job of its series. The log keeps a key for each aligned block of that job's chunks, which stands
for all that their kernels could see, and the next job's client works out the same keys for its own (`protocol/series.rs`, `client/series.rs`, `catalog/series.rs`).
Such a job's partials stop growing early, so that a small change spoils few of them (`model/job/growth.rs`).

A cropped file travels as **tiles** (`model/job/crop.rs`). In step 5 the leader fetches a chunk's tiles along with the chunk (`daemon/gateway/broadcast/tiles.rs`).
In step 7 the node gets them from the leader or from other hosts, and cuts the chunk's box out of them (`daemon/node/tiles.rs`).

## The path of one broadcast

`MPI_Bcast` of more than 512 KiB, on a communicator that spans sites. A site's **leader** is here its lowest rank.

| | what happens | where |
| --- | --- | --- |
| 1 | The preloaded library's `MPI_Bcast` hides the vendor's, and takes the call since the ranks are at several sites. | `preload/exports.rs`, `preload/dispatch.rs` |
| 2 | Each rank's claim of what the call is goes up its site's tree, and each leader's to all the other leaders. If two differ, the job fails. | `preload/call`, `preload/inter_site/mailbox.rs` |
| 3 | The root gives the bytes to its leader, unless it is the leader. The leaders wait until every site is in the call. | `preload/collectives/{broadcast.rs,share}` |
| 4 | The root's leader sends out distinct pieces, unasked, each to the link that will deliver it soonest. | `collective/broadcast/seed.rs` |
| 5 | Every leader announces what it holds, and keeps each link into its site full by asking for the rarest piece that it lacks. | `collective/broadcast/pull.rs` |
| 6 | A piece goes from the leader to its node's rank launcher, to the site proxy on the leading gateway, over the direct link if there is one, and down the same way. | `preload/inter_site/transport.rs`, `gang/rank_launcher/service.rs`, `gang/site_proxy/tunnel.rs`, `transport` |
| 7 | Meanwhile, a megabyte at a time, the leader sends the pieces down a tree of the site's ranks, four to a parent, through the vendor's MPI. | `preload/collectives/share/pipelined.rs`, `preload/intra_site.rs` |
| 8 | A rank returns once it has every byte and has passed it on; a leader, once every other leader has also said that it has them all. | `preload/collectives/share` |

A smaller one skips the wait in 3, and 4 and 5: the root's leader sends all of it to each other leader, by any route, and waits
for no answer unless it is 64 calls ahead of some site. `MPI_Ibcast` takes the same path on a background thread, which
uses streams of its own in place of the vendor's MPI (`preload/requests`, `preload/intra_site/streams.rs`).

## The path of one file write

A rank writes part of a file in [its job's folder](../docs/guide/mpi-folder.md), and a rank at another site reads it. Paths that begin with `folder` or `client` are in those crates, and the others in `gang`.

| | what happens | where |
| --- | --- | --- |
| 1 | Linux passes the rank's `open` to its rank launcher, which serves the FUSE mount. The site proxy looks the name up in its **mirror** of the folder. | `rank_launcher/folder/{fuse,names}.rs`, `site_proxy/folder/mounts.rs` |
| 2 | A new name is made by the **sequencer**, rank 0's site proxy. It orders all changes in one log, which every mirror applies. | `site_proxy/folder/sequencer.rs`, `folder/operation.rs` |
| 3 | `write` puts the bytes in a **piece** on the node's own disk. | `rank_launcher/folder/{open_file,pieces}.rs` |
| 4 | `close` tells the site proxy which bytes of the file are in that piece, and returns. The change travels to the sequencer; the bytes stay. A file that stays open is published so once a second. | `rank_launcher/folder/{handles,open_file}.rs`, `site_proxy/folder/mod.rs` |
| 5 | The rank sends a message, to which its gateway adds a vector clock. The other site answers nothing about the folder until its mirror has caught up with that. | `pump.rs`, `site_proxy/folder/mounts.rs`, `folder/clock.rs` |
| 6 | The reader's site proxy fetches the piece's blocks from the writer's node, through that site's proxy, once for all its ranks. Bytes that no rank wrote come from the user's own file, through the site's cache. | `site_proxy/folder/blocks.rs`, `site_proxy/base` |
| 7 | A checkpoint is the log up to a cut. For that, and at the end, each site packs its ranks' pieces, and the sequencer writes the manifest. The replicas' log names them all, the sites store them on the replicas, and the log seals them. | `folder/{mirror,saving}.rs`, `site_proxy/folder/saving.rs` |
| 8 | `mpirun` downloads each changed file, and renames it into place. If the user has changed that file meanwhile, theirs is kept under another name. | `client/mpi/folder` |

## The crates

```text
crates/
  core/        decisions: no sockets, files, clocks or threads
    model        ids, units, jobs and the combine tree
    protocol     what clients, gateways, replicas and nodes say to each other
    planner      the cost model: rates in; shares, routes and a forecast out
    fetch        which block of a file to ask of whom
    collective   the wide-area tier of broadcasts and reductions
    consensus    Raft, and the restart protocol for disks that may be old
    folder       an MPI job's shared folder: its log, and each site's mirror of it
    scheduler    the state machines of a replica, a gateway and a node
  runtime/     machinery
    transport    the fabric: TLS, QUIC, measured links and multipath streams
    identity     enrolment, renewal and revocation
    blob         a daemon's store for bytes that can be fetched again
    io           tasks, and bulk bytes on a stream
    storage      inputs, partials and saved blobs on disk
    wal          the replicated log's file
    software     packing and unpacking a job's software
    executor     runs kernels, in slots and sandboxes
    daemon       drives the state machines with all of the above, and with the MPI gangs
  mpi/         gang (the rank launcher, the site proxy and the shared folder), launcher, and what is loaded into a rank: rank, interpose, preload (also built as -mpich and -standard)
  api/         cli, client, c and python; and kernel and seismic, which depend on no other crate
testing/
  checkers     one checker for each promise
  nemesis      every kind of fault, and the generator of random schedules
  simulator    the state machines in virtual time
  lab          emulated sites with real processes
  faults       faults on a lab, under load
  system       end-to-end tests
  schema       keeps messages and files compatible; the product uses it in unit tests only
  audit        a black-box client in shell and Python
  bench, paced, floor    the benchmark, its kernel and its yardstick
  cli          the program behind `gridspan lab` and `gridspan bench`
  fuzz
```

The decisions are state machines: an event and the time go in, and effects come out as values. The
daemons and [the simulator](../docs/design/simulator.md) drive the same ones.

`testing/system/tests/layout.rs` holds the tree to three rules. Nothing in `crates/` depends on `testing/`, but for unit tests on `schema`. Nothing in
`core/` depends on anything outside it. And neither the client nor enrolment depends on the scheduler or on Raft.
