# The mechanisms in detail

[The design](../docs/design/architecture.md) is written for a first reading. These are the notes that it was cut from, for somebody who is about to change one of the mechanisms.
They describe the source at 31563df2, and are not kept up to date.

## The scheduler's three ideas

| idea | what it says | where |
| --- | --- | --- |
| One ledger | Each chunk is in exactly one state: unassigned, assigned, moving, started, kept or saved. Plans, backups and trials change it through five operations, and its invariants are asserted every round | `scheduler/ledger.rs` |
| One estimate of time left | From a site's pace and an attempt's age. It says when slots come free, which attempts are repeated within a site, and which are copied to another | `Pace::time_left`, `scheduler/{paces,backups}.rs` |
| One table of blame | From evidence to a verdict on a chunk or a site, with no clock and no state. Its tests go through every case of up to three sites, or five | `scheduler/blame` |

Shares come from a linear program. A job of up to eight chunks a slot whose costs are known runs the longest first, and its shares are mended
in the largest aligned blocks that end in time (`planner/longest_first`). Each further partial has a price, so shots are picked one by one only if outputs are small. Plans are worked out on another thread than the log's, so a slow one never costs an election.

## Short jobs

- **Small files and results ride in the log.** Up to 32 KiB go in the entry beside a job's submission or end, and stay in the catalog until a majority's stores have them (`replica/carrying.rs`).
- **A small job goes whole to one site,** the nearest with room, without a plan. Other sites do not hear of it unless it meets trouble or lasts over a second (`scheduler/small.rs`).
- **A job that follows a short one takes two writes,** unless its view has folders. The leader keeps its register as a draft, and writes that with its end or after two seconds. A new leader starts such a job again (`replica/drafts.rs`).
- **No more jobs start than the slots can run twice over.** The others are rows in the catalog, and their users take turns (`scheduler/turns.rs`).
- **Messages among many jobs bring changes.** A directive leaves out a small job that the site has confirmed (`scheduler/told.rs`). Between two whole reports, or two whole lists of a replica's holdings, only the jobs with news are sent.
- **A replica that falls behind keeps one report of each site.** Raft's messages have a queue of their own, which is served first (`replica/inbox.rs`).
- **A job's samples stay out of the log.** Each replica keeps those of the last 64 jobs that took over two seconds (`replica/samples.rs`).
- **A lease's unsaved step passes the scheduler by.** The client gives each site's leader a share on a stream, gets the partials back on it, and combines them by the job's tree.
  Each leader keeps the step's register of reads, and the client compares them. After any trouble the step becomes an ordinary job (`client/lease`, `gateway/leader/leases.rs`).

## Large results

A partial is never smaller than one chunk's output, which may take gigabytes. So what matters is how many cross, and how often.

- **Leaves by place.** With windows, the client lists the chunks along a curve through their places, so each subtree is a patch of the map. The scheduler and the sites count leaves,
  and only kernels and users see the chunks' numbers (`model/src/job/{places,order}.rs`). The plan prices a patch with its margin, and gives a block in which several holders' chunks lie mixed to one site (`planner/{footprint,patches}.rs`).
- **Few partials.** Shares are made of aligned blocks, no finer than the **grain** at which one more partial costs as much
  time as a better balance saves. The plan also charges each site the bytes that it must send back (`planner/{assign,program}.rs`).
- **One partial at the end.** Each site keeps one block, its **finale**, for its last round, and runs the blocks that move to it first.
  So all its other partials cross while slots still work (`planner/{finale,queue}.rs`).
- **Dense results.** Where each output covers most of the result and takes long to leave, the tree is dealt from its root in whole subtrees, so far sites stop early.
  The tiles go to the replicas that the partials reach most cheaply, so a region adds up before its thin link (`planner/{few_blocks,tile_owners}.rs`).
- **Mirrors.** A large partial waits on its node for its sibling. Where nodes are often lost, or one has notice, a second node gets a copy (`gateway/{partials,losses}.rs`).
- **Tiles.** A result of 4 MiB or more is cut into **tiles**: up to 128, or up to 4,096 if it is huge. They are made, hashed and
  written while the job runs, and again if a later partial touches them (`scheduler/reducer/tiles`, `storage/partial/tiled.rs`).
- **Homes.** A partial of up to a 32nd of the result goes to one reducer at another site, its **home**, and no replica copies it. Its node keeps the second copy (`catalog/homes.rs`).
  A wider one goes to its own site's replica, and so does any of a **heavy** result, which is over a 16th of the survey.
- **Shared work.** A tile's **owner** is the replica that was sent all its partials, or most of them if they are narrow. Other tiles are dealt by link capacity. Owners fetch the partials' **slices**
  and combine them in the tree's order. The reducers copy only combined tiles, as soon as no more chunks are expected there, and through each other where that avoids a thin link.
- **The last partials** go into tiles while they arrive, if they take 32 MiB or more and come from the replica's own site. Their index is sent first, so each block is checked (`storage/partial/arrival.rs`).
- **Small partials and series.** If partials take 1 MiB or less, or are kept for a later job, every reducer copies them all and makes all tiles.

A tile is named by the digests of the partials in it. A reducer seals its result only when all tiles have the names that one choice
of partials gives them, and that choice holds each chunk once. So no result mixes two attempts, and ownership is only a schedule.
A tile that has stood for three seconds is synced and read back from the disk, and the seal reads only the rest. A check lapses when its tile is written again or fails a reader, and with its process. A replica whose disk fails it, or whose save stands still, copies whole partials instead.

Nodes keep what they have sent until replicas at two sites have it, so they send it again if a home is lost. A site sends a partial to a second home if its node will leave,
if the site is out of work for a minute, or if its nodes hold over 1 GiB each. One reducer, the **keeper**, copies the partials that have no home with what the links have to spare:
every five seconds, or every five minutes if each covers most of the result. Large ones are not copied for up to a minute after the first has come.
A heavy result's narrow partials are copied from the start by a reducer at the survey's site, its **guard**, which then makes its own tiles.
While the links out of that site are busy, tiles come from there only if they must, and yield to chunks until three quarters of those are in.

No host holds a whole result in memory: files are combined a block at a time, and a result is made a tile at a time.

## Every gateway carries bulk

A **rail** joins the first gateway of every site, another the second, and so on; a site with fewer
gateways serves several rails with one. A stream keeps to its rail, relays included. The leader gives each
chunk and each partial to the rail with the fewest under way, so gateways carry in proportion to what they
can. When one is lost, the next takes over its rail, and only its own chunks are fetched again.


Each gateway measures what its machine can move, and the plan takes their sum as a limit on the site. While that limit binds, a new figure is measured again several times.
A job's file is striped too, between sites whose links could outrun one gateway. The leader decides which block to ask for on
which rail. Another gateway keeps the blocks that pass through it, and gets from the leader any other that it is asked for.
MPI messages are not striped: they take the leader's rail.

Where the links into a site are close to full, the host that reads a chunk compresses it, if a sample shows that it
shrinks and a core is free. The site reports by how much, and the plan counts the smaller size.

## One controller for each link

Two gateways meet over TCP, and move their session to QUIC if UDP gets through (`transport/src/quic`). One
congestion controller for each pair decides how fast either transport is fed (`transport/src/measure`). It
follows the delay on the way there, and not loss, so queues stay short and a full way back costs nothing. What it delivers to a full
link is the capacity that the routes and the plan use. Control frames have their own connection, which a slow pace of bulk does not slow.
When a link falls and its buffer holds them up, the receiver reports the delay, and Raft's timeouts grow by it for a few seconds.
On a link of 2 Gb/s or more, or one so long that QUIC's window binds, bulk moves on to several TCP connections, called lanes, since the kernel makes packets more cheaply and each lane can have a core.
It comes back to QUIC if they prove slower, and at once if the link collapses (`measure/carrier.rs`).
Links between sites is the operator's side of it.

**Relays give credit, and drop nothing** (`route/credit.rs`). A source sends a segment only if every relay on its path has room for it, so a full queue stops its senders.
A hop inside a site is measured by how fast its queue drains (`measure/hop.rs`), and sources keep that queue as short as a link's.
A stream's window covers its path's rate times its round trip, from the memory that streams and relayed bytes share (`streams/window.rs`).

Every member knows every link. A gateway reports on its own four times a second while they carry bulk, and ever more rarely at rest.
A report travels down a tree, so it takes one frame for each member. The membership spreads from neighbour to neighbour, and only its changed parts travel.

## The path of one chunk

Each step is decided by a state machine in `crates/core`: `gateway`, `cache` and `worker` are in the crate `site`, `reducer` in `reduce`, and
`replica` and `scheduler` in `scheduler`. A role in `crates/roles` does it. Other paths begin with their crate's name and leave out `src`.

| | what happens | decided in | done in |
| --- | --- | --- | --- |
| 1 | The client has the survey split where it lies, saves the list of files (the **manifest**) on the replicas unless it is short, and submits the job, which only names it. The log commits the job. | `replica/requests.rs`, and the crate `catalog` | `client/{describe,survey,submit}.rs`, `gateway/client_api`, `storage/input`, `wal` |
| 2 | Each site's leader pulls the model's blocks from the other sites, and its hosts pull them from each other and from it (one data path). | `gateway/hosts.rs`, and the crate `fetch` | `store/download.rs`, `gateway/broadcast`, `node/{prepare,copy}.rs`, `blob` |
| 3 | The scheduler admits the job from its user's queue. From measured links, the sites' paces and the chunks' costs, it finds the earliest time at which all sites can finish, and each one's share. Samples show it where the survey is costly. | `scheduler/{fairness,forecast}.rs`, `gateway/pace.rs`, and the crate `planner` | |
| 4 | Our chunk is assigned to a site, in an aligned block. Costly chunks go first. Until a node starts it, it may move to another site, which is told only once the old one has given it up. | `planner/assign.rs`, `scheduler/{ledger,stealing}.rs` | `replica/messages.rs` |
| 5 | The site leader looks it up in the manifest, and asks the survey's site for it: at full priority if it is wanted within seconds, and else with what the links have to spare. The site's least busy gateway fetches and keeps it, once for all jobs that want it. A chunk of the site's own stays in its file. | `gateway/{prefetcher,stripes}.rs` | `gateway/{manifest,fetch,imports,holds,buffer}.rs` |
| | If the site's cache has it, the survey's site is asked only for its hash, and the node reads it from the cache host. Otherwise it is cached as it arrives. | `cache` | `gateway/cache`, `store/cache` |
| 6 | A gateway there reads it, or has the hosts that see the file read it in turn, unless the file has changed. It knows them from the listing, and else asks all. Each segment takes the route on which it will arrive first. | | `gateway/exports.rs`, `inputs/reading`, `transport/route` |
| 7 | A slot comes free, and our job has the best claim on it. The chunk is dispatched there, beside its neighbours. The node loads it from the gateway or host that the leader names, and runs the kernel in a sandbox. The output is a leaf partial. | `gateway/leader/{ranking,dispatch}.rs`, `gateway/job/{placement,run_lengths}.rs`, `worker` | `node/{load,input,compute}.rs`, `executor`, `storage/partial/{set,leaf}.rs` |
| | If the attempt is late, another runs beside it, at this site or another. If it fails three times, the site gives the chunk up and other sites try it, until it succeeds or is condemned. | `gateway/job/{attempts,review,health}.rs`, `scheduler/{backups,failures,skips}.rs` | |
| 8 | Whenever siblings are in the site, the holder of the largest fetches the others and makes their ancestor. | `gateway/partials.rs` | `node/{combine,parts}.rs`, `storage/partial/{resident,merge}.rs` |
| 9 | A partial is uploaded once it can grow no further, holds enough of the site's work to be worth its trip, would leave the job's end much to send, or is on a node that must soon leave. A small one goes to the site's own reducer, or else to the one that can pass it on soonest. A narrow one goes to its home. A wide one goes to any replica at its own site. | `gateway/{partials,uploading}.rs`, `scheduler/reducers.rs` | `gateway/upload.rs`, `replica/partials.rs` |
| 10 | The tiles' owners fetch its slices, or if it is small, the other reducers copy it. Once replicas at two sites have it, the node discards it. A tile of the result is made once no more chunks are expected there, and again as the job nears its end. | `reducer/{pulls,partial_set}.rs`, `scheduler/reducers.rs` | `replica/{partials,tiles}.rs`, `storage/partial/tiled.rs` |
| 11 | Once every chunk is in, each reducer makes or copies what is left, and syncs the result. | `reducer/partial_set.rs` | `replica/reducer_io`, `storage/partial/{tiled,finish}.rs`, `storage/blob_store` |
| 12 | When a majority, at two sites or more, has the same digest, and the job's files are known not to have changed under it, the log commits the digest and the job is done. The remaining replicas copy the result. | `scheduler/{reducers,verification,ending}.rs`, `replica/scrubber.rs` | `replica/{disk,blobs}.rs` |
| 13 | The client, which has been waiting, streams the result from the replicas through a gateway, checks its digest, and renames the file into place. | `replica/requests.rs` | `client/{fetch,output}.rs`, `gateway/client_api` |

A job that ends without a result is **salvaged**: its sites stop their kernels and upload what is finished, and the reducers
leave those partials on their disks. Each partial carries a digest of the input that it was made from, so a job that
**resumes** it, under a new number, inherits only those that still fit (`protocol/recovery.rs`, `scheduler/{salvage,inheritance,skips}.rs`).

An `--incremental` job inherits in the same way, from the last job of its series. The log keeps a key for each aligned block of that job's chunks, which stands
for all that their kernels could see, and the next job's client works out the same keys for its own (`protocol/series.rs`, `client/series.rs`, `catalog/series.rs`).
Such a job's partials stop growing early, so that a small change spoils few of them (`model/job/growth.rs`).

A cropped file travels as **tiles** (`model/job/crop.rs`). In step 5 the leader fetches a chunk's tiles along with the chunk (`gateway/broadcast/tiles.rs`).
In step 7 the node's host gets them from other hosts, and the node cuts the chunk's box out of them (`node/tiles`). The data path has the details.

## The path of one broadcast

A long `MPI_Bcast`, on a communicator that spans sites. A site's **leader** is here its lowest rank.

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

A shorter one skips the waits in 3 and 8, and 4 and 5: its stripes are pushed down trees that every leader has planned alike (`collective/plan`).
The shortest go straight from the root's leader to each other leader. The predicted time chooses. `MPI_Ibcast` takes the same path on a background thread, which
uses streams of its own in place of the vendor's MPI (`preload/requests`, `preload/intra_site/streams.rs`).

## The path of one file write

A rank writes part of a file in its job's folder, and a rank at another site reads it. Paths that begin with `folder` or `client` are in those crates, and the others in `gang`.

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

## One data path

Chunks, models, software and saved results are all **blobs**: named bytes, cut into **blocks**. They are kept in one store,
asked for with one request, and fetched by one state machine.

### The store

Each gateway and node has one `Store` (`crates/runtime/blob`), with one budget for memory and one for disk.
A blob may have only some of its blocks, and can be read while others are still arriving. It stays for as long as some task holds it.

A block on a disk has a checksum, which stays in memory. A block that fails it is no longer held, and is fetched again like
any other that is missing. The store waits for its disk on threads of its own, so a disk that hangs never stops a heartbeat.

Saved results are not in this store. They lie in the replicas' own (`storage/blob_store`), are synced, and go only once the log has
committed their removal.

### The request

`Get { name, range }` (`protocol/get.rs`) asks for a range of a blob, and any holder may answer it. A name grants no access:
`BlobName::may_get` says which roles may ask which, and an export's rules are checked at every read.

The answer comes in steps (`daemon/get`). A holder that finds a changed file or a damaged block sends a fault in place of the next step,
so no doubtful byte ever leaves it.

### The fetcher

Receivers pull (`crates/core/fetch`). Holders announce which blocks they have. A receiver keeps each of its **providers** busy, and asks
for the block that it needs soonest, and among those for the rarest.

| receiver | its providers |
| --- | --- |
| the leader at the file's origin | the user's file, or the replicas. What another site is waiting for is read first |
| another site's leader | each site with a direct link, once for each rail. All sites, if nothing is arriving. Its own hosts, if they kept blocks from an earlier leader |
| another gateway | its leader |
| a host | about eight other hosts, and the leader as a last resort |

**A provider is judged by what it delivers.** Its rate is measured from the arrival of its blocks, and a slow one gets fewer requests.
A request that has taken twice as long as it should also goes to another provider, and whichever loses is cancelled. What was
measured of an idle provider fades, so one bad spell shuts nobody out.

**The leader sends its hosts about one copy.** It tells the first host of a block at once, and each later host a little later. By then they
have usually had the block from each other. If the first hosts are slow, the next ones simply get it from the leader.
Where a file is striped between sites, a host asks the gateway of the block's rail in place of the leader, until one fails or is slow.
A host through which the leader reads such a file offers none of it meanwhile.

An MPI job's large broadcast does not use the fetcher. Its members start together and never fail alone, so its root can send unasked,
which saves a round trip (collectives).

### Cropped files

**All of the origin's gateways read the file** (`gateway/src/broadcast/array.rs`). It is dealt to them in bands, and each keeps a copy of its bands and cuts their tiles. What a tile needs is read first.
The leader only compares each block's hash with every earlier reading's, and makes the file's digest from those hashes (`source.rs`). If a gateway fails, another reads its bands again.
Where the file's times may miss a write, it is first hashed where it lies, and each block leaves as soon as it has been read again and is the same.

A site's leader fetches the tiles of each chunk that it fetches, through all the site's gateways, and no tile twice. Those of chunks that are only read ahead go last. Inside the site tiles do not use the fetcher.

**Hosts pass tiles down trees** (`fetch/src/trees.rs`, `node/src/tiles`). The tiles are dealt into eight stripes, and each stripe has a tree of all the job's hosts, in an order of its own.
A host asks its parent for the tiles that it lacks, the parent fetches those that it lacks too, and the root asks a gateway. So the gateways send each tile once, and no host has more than three children in a tree.
The leader only tells a host who its ancestors are. A host that fails, stays silent for two seconds or gives less than 1 MB/s is passed over for the next one up.

**A host holds a tile once.** Its keeper fetches for all its nodes, and writes each tile to a file in the job's folder, with a checksum. A node that its keeper fails fetches for itself, and a damaged tile is fetched again.
The tiles lie in memory if a quarter of what is spare there holds four boxes, and otherwise on the disk. When that room is used up, the oldest go.

### Kept outputs

A node hands an output that is to be kept to the gateway that ranks first for it, which is where the site's cache will put it (`gateway/src/held/keeping.rs`). That gateway sends a stage's other copies to the gateways that rank first at their sites.
The leader only says whose output it is and who holds it. If any of this fails, the output goes through the leaders.

### Store hosts

The reducer and the scrubber see one replica. Below them its log host decides where large things lie (`scheduler/src/stores`), and sends each of the reducer's effects to one store host.
That runs the replica's own drivers (`daemon/src/replica/stores`). Whoever asks the log host for bytes is referred to the host that has them.

| what | where it lies |
| --- | --- |
| a partial | whole on one host. The others read it there, by range |
| a tile and its slices | on the host that first got one of them |
| a saved blob | in pieces of up to 1 GiB. A file of pieces is a **share**, and its synced **label** names the blob and has the pieces' hashes |

The pieces' hashes are subtrees of the blob's BLAKE3 hash, so a blob has the same name however it is cut. The log host stores nothing of all this: a store host lists what it has when it joins.
A replica holds a blob only while verified pieces cover it, and all that a store host has said lapses with its session.
A host that is being dismissed is read, but its pieces do not count.

### Inputs that other jobs have made

A saved result, a stage and an intermediate job's outputs are **held**: Gridspan has them itself, under their digests. A manifest lists them like files, and their chunks travel like any others.
Only the ends differ (`gateway/held`): the reader chooses among the sites that hold a file, and the holder reads it from a replica or from its cache.

A node hands an output that is to be **kept** to its site's cache, and puts a **receipt** into the combine tree in its place. So such a job saves only a list of digests and sites, with each chunk in it once.

A job whose earlier jobs have not ended is a row in the catalog (`scheduler/catalog/chains.rs`). Once they have, the leading replica has its input divided, and the job joins the queue (`replica/chains.rs`).

## An MPI job's shared folder

### Names and bytes

The **sequencer** puts every change in one log, and each site applies that to its **mirror**. A look-up, an `open` or a listing is
answered from the site's mirror. The first look into one of the user's folders puts its listing in the log too, so all sites see one version of it.

A change that can be refused (create, link, rename, remove, lock) waits for the sequencer. A write cannot be refused. It goes to a file on the
node's own disk, and at a close, a sync, a lock, an unlock, a change of length or a checkpoint, or after a second, that file becomes a **piece** and never changes again. The
log then says which stretches of the file are in the piece. Pieces are checked whenever they are read, and damage restarts the job. A gateway's copies are in its store, and a damaged one is fetched again. An append has no offset until the log gives it one.
With `O_DSYNC`, which MPI-IO is given, and through a mapping, each write that reaches the rank launcher is published at once.

A reader fetches a piece by the block, through its site proxy, which keeps a copy and reads ahead. Bytes that have been overwritten or deleted
go back to the disk as soon as no checkpoint can need them. So a node that removes a file which it has open first copies other nodes' pieces of it.

The user's own files come the same way, and then go down a **tree** of the site's nodes, which each joins at its first long read. A node asks its parent
first. The parent answers from memory if it has the block or is about to read it, and otherwise the node asks the site proxy. So a block that all read at about
one time leaves the gateway twice. A parent admits only a caller with its random key, which the site proxy tells its children.

### Why a close crosses no link

NFS makes `close` wait for the server, because it cannot see the message that follows. Gridspan carries that message. Each site numbers what
it sends to the sequencer, and the tunnels and the fences carry a vector clock of those numbers. A site that has been shown a clock answers no request about the folder
until its mirror has caught up. Messages themselves are never held.

Within a site, messages do not pass the gateway. So there `close` does wait, for the site proxy, and nodes cache no names that could change.
A job on one node lets Linux cache them all.

Linux keeps a file's pages from one `open` to the next only if the file's version is the same, or the job is on one node. On several nodes appends and `O_DSYNC` bypass that cache, and from Linux 6.6 on so do write-only descriptors, which may yet append.

Any lock may guard any file (`rank_launcher/folder/locks.rs`). A call that can end one first publishes all that the node has written, and one that takes one refreshes all its open files.
Linux reports the end of an `flock` only after `close` has returned, so the close itself publishes. It reports no close of a folder, so the preloaded library does.
Where another node has changed a length, the node looks the file up in its own mount, so that Linux learns it.

Linux answers `..` and `getcwd` without asking the mount. So the move of a folder returns only once each other node that knows it has looked up its new path, which makes Linux move its entry,
and has checked in `/proc` that no process has it in the old place (`rank_launcher/folder/moves.rs`). If two nodes move each other's working folders at once, neither can, and the job restarts.

### Mappings

Linux writes a mapping back in whole pages, whose other bytes may be another node's. The rank launcher remembers where the bytes that it
gave to Linux, or that were written through its cache, came from, and records only those that differ.

Millions of separate runs would take minutes to record. So after 131,072 between two syncs a node **joins** them, with the unchanged bytes between, and tells the sequencer
what it had read there. If another node has written there meanwhile, the job fails and names the file (`folder/joins.rs`).

A stale page would hide a store that puts its old bytes back. So a sync or a close that follows stores **recalls** their range: it waits until every other node has dropped
those pages (`site_proxy/folder/recall.rs`). Plain writes are recalled too, but only from the nodes that may have the file mapped: the one that made it, and those that have told
all sites before they opened it for reading and writing. Only these closes cross a link.
A recall of stores names their bytes. A node that has written any of those since its last sync, close or lock fails the job, since the stores were made without them.

A second after a stop, a node gives up its ranks' waiting calls, so that they can die. It still takes the pages that Linux writes back as they do, until none has come for 30 s. A cancel waits for that.

### Checkpoints and the result

A checkpoint is the log up to a **cut**. The site proxy of rank 0 makes each one (`site_proxy/cuts.rs`):

1. Every node publishes its open pieces, and from then on publishes each write before it returns. The log has what one rank did before what another did in answer, so any start of it is now the folder at one instant.
2. Once the log has all that the nodes have published, the sequencer appends the cut.
3. Every node marks what its ranks have printed, and goes back to holding writes.

In `gridspan_checkpoint()` each rank does the first step for itself, and the cut is made when the last has arrived. Under `--rerun-on` it is made when the last has exited, and the scheduler halts the job once it is saved. With restart files, the folder sees the real writes: a node
announces the first change to such a file to the sequencer and waits for the answer, and reports the close that ends it. From those and the log, `folder/arming.rs` decides:

| the cut is | when |
| --- | --- |
| armed | the restart files are finished. Under `--checkpoint-on` all nodes then publish, so that the log shows what exists |
| fired | a change is announced that begins the next ones, or that touches a file of `--restart-files` |
| not fired | a node still has a handle of a restart file that seems finished: the rank has closed only a duplicate of its descriptor. Or a rank holds rows that cannot be flushed (`rank_launcher/unflushed.rs`) |
| spoiled, and not made | another change has overwritten or removed what existed when it was armed |

A cut lists the files that have grown since it was armed. A restored tree remembers them, and the result names those whose next change was an append. It names the standard output if that had grown.
A line that a rank has begun to print is saved among its files, and continued after a restart.
With restart files, `$GRIDSPAN_CHECKPOINT` is a folder of the tree that no other lists. Otherwise each node copies it at the call.

A checkpoint is then saved in four steps:

| | what happens | where |
| --- | --- | --- |
| 1 | Each site makes the checkpoint's tree from its mirror. | `folder/mirror.rs` |
| 2 | It hashes its own ranks' new bytes into **packs** of 32 MiB, and tells the sequencer what went where. A pack that is mostly unused is packed anew. | `site_proxy/folder/saving.rs` |
| 3 | The sequencer has the user's site confirm that no file which was read has changed (if that site stays silent, the result names the files and exits with 5), and writes the tree with packs in place of pieces. | `folder/saving.rs` |
| 4 | The replicated log names those blobs, each site stores its own on a majority of replicas, and the log seals them. | `scheduler/gang` |

The result is saved in the same way when the ranks finish, fail or are cancelled. It lists the paths that differ, and holds every changed
file whole, so it needs nothing of the user's. If the old bytes of such a file can no longer be read, the result holds what the job wrote to it, which is delivered beside it with exit 5. If it wrote nothing, or a folder that has moved cannot be listed, the job fails and names it.
The original is then kept and named, and the job's other removals are made. A job that cannot restart has its last checkpoint for a result. That holds none of the user's bytes, so the same rules apply to the files that it had changed or moved.

### Leftovers

A site that loses the scheduler stops its ranks, but its nodes keep their pieces until it hears a scheduler again. If the job has been restarted, they go then. If it has been cancelled, the log awaits that site's **leftovers**, also after the job's end
(`scheduler/gang/leftovers.rs`). The site becomes its own sequencer, applies the tickets that the real one has not confirmed, and saves each file that has bytes of its own which the checkpoint lacks (`site_proxy/folder/leftovers.rs`).
That needs no other site. So a cancelled job that would otherwise be halted has every site do it.

### Delivery

One rule holds at every instant, through errors and kills. Bytes of the user's go only if, once moved aside, they are verified to be what the job replaced or removed,
and only once their successor is durable. Whatever else is displaced is kept and named, with exit 5. The code is in `crates/api/client/src/mpi/folder/commit`.

| stage | what happens |
| --- | --- |
| prepare | Protected folders are opened. A probe shows that each folder can be reached by a rename from a **shelf**, a private folder on its file system. Every draft is put on its shelf. That of a file which has only moved is a link to the user's own, and is downloaded only if no link can be made. |
| apply | Each path is compared again, and its draft is exchanged with what is there. What is replaced or removed goes to the shelf, under a name that says what it must be in order to go. New names come before removals, unless both may be spellings of one name. |
| settle | The folders are synced. A file on a shelf is dropped if nobody has it open for writing and it has the expected inode, time and length. Otherwise it is put back, or beside its successor. |

A journal in the job's state folder tells the next attempt what differed at first, which folders were opened, and which conflicts were found.
Writers are found by a lease, or in `/proc` where Linux grants none. A writer on another machine that shares the file system cannot be seen.

## Collectives

| calls | between sites | within a site |
| --- | --- | --- |
| Barrier | one step, on the routes of least delay | up one tree and down another |
| Bcast, Allgather(v) | at once, pushed down trees, or pulled | down a chain or a tree, as the stripes come; the site's own long blocks round a ring |
| Scatter(v), Gather(v) | one flow for each pair of sites, over all routes | from rank to rank; short blocks through the leader |
| Alltoall(v, w) | the same, or one stream for each pair of ranks | the same |
| Reduce, Allreduce, Reduce_scatter(_block) | at once, or added up on trees | up the combine tree, where ranks take turns to add |
| Scan, Exscan | the same, with one value out and one in for each run of neighbouring ranks | up and down a binomial tree |

- **The sites agree on the measurements beforehand.** The first site's leader announces its own as it enters a call, if a link has changed by a tenth.
  A call is planned from those that held 32 MiB of calls earlier: 1 call at least, and 64 at most. No site sends further ahead than that.
- **Plans are kept.** A communicator remembers its last 32.
- **Sites without ranks relay**, where they add a quarter or more to the members' own links. They only pass bytes on.
- **A plan chooses where values are added, and never which.** Floating-point values meet only as the order says, so some must travel past each other. Integers are added wherever they meet.

Such a call runs the blocking call's code on a thread of its own, so it moves while the program computes. Up to 16 of a
communicator's calls run at once, and the others wait in order. Persistent calls may be started in any order.

- **The MPI needs no locks.** The thread never sends or receives through the vendor. Within the site it uses TCP connections
  of its own, or the gateway where those are blocked. It calls only the vendor's arithmetic and packing.
- **The request is the vendor's**, and has nothing to do. Every Wait and Test hides it from the vendor until the thread has
  ended, so it mixes with any other request. The program may free the communicator, datatype or operator meanwhile.
- **A user's operator runs on the program's own thread**, within its next MPI call, as under the stock MPI. Only if a blocking call of the vendor's makes no poll that Gridspan sees
  for 5 s does it run on the background thread, which has other thread-local variables and a stack of 32 MiB. Under MPICH with `MPI_THREAD_MULTIPLE` it does so after 0.1 s of any such call.
- A floating-point reduction within one site gets no thread if all ranks' values are 512 KiB or less together. The vendor
  gathers them, and each rank combines them when it waits.

[Why a thread, and why not the vendor's](progress-without-the-vendor.md).

### Making communicators and windows

A split's exchange of colours is Gridspan's, and takes one wide-area step. Agreeing on the new communicator, and the collectives inside a window's
calls, are the vendor's, and cross the wide area several times. So make communicators and windows once, and not in every step.
[Why they are no faster](communicators-in-two-steps.md).

A call within one site is compared afterwards, since an exchange would take as long as the call. A rank that has made no call for 3 to 6 s has the site proxy compare its last 64 runs of equal calls,
and `MPI_Finalize` compares a checksum of all. That includes the counts of the `v` and `w` forms.

For neighbourhood collectives and intercommunicators, `MPI_Finalize` checks that as many bytes were sent as were expected.

A library built with `--features planted` and run with `GRIDSPAN_PLANT=stale-message` hands over an
earlier call's data once on each stream, so that a checker can be seen to catch it.

- While an MPI job runs, a link that looks slow or stays busy is still probed with padding, once in two minutes. A broadcast at
  that moment can bring more than 1.05 times its size into a site.

## Restarts of a replica

A disk cannot tell that it is old. So after a restart a replica neither votes nor answers
until it has fresh answers from four of five replicas, itself included (three of three, three of four).
If it has that many only by counting others whose disks may be old too, it waits for every voter.
It takes up the latest of their logs and the highest of their terms, and counts its vote in that term
as spent. Whatever it said before the restart stops counting. Meanwhile it says why it waits, in its
log and to any user who is refused:

```text
this replica waits: it has restarted, so its disk may be old, and it needs to hear from 1 more of …
```

**The site's gateways can vouch for the disk.** A write counts only once one of them knows of it. If all of them have run since, on other machines, and none knows of a write that the disk lacks,
the replica goes on after three seconds, however long its machine was down. They keep this in memory alone, since their disks could go back with the replica's.

A restart of the process alone needs no gateway. With each write, a replica notes the log's length and checksum in the machine's memory
(`/dev/shm/gridspan-log-*`). If that mark matches at a start, the disk is not old, and after three seconds the replica needs only the answers of its witnesses.
A machine that has restarted has no mark, and nor has a new container. A mark counts for only a minute after its replica last ran.

A snapshot of a machine **with its memory** takes the mark back too, and the clock. So such a start also needs **witnesses**, who know of any later one: a majority of the other voters,
or half of them with a tie-breaker. Two starts from one snapshot thus have a witness in common, and the second must recover in full.

- A replica that has lost touch with half of the others for three seconds names one of the rest on its disk as the tie-breaker.
- If it has named none, time breaks the tie. A witness must find, by its own monotonic clock, that the last process ran within 20 seconds. The start then waits 22 seconds, so that no second start can pass that test.

A replica that has lost its disk is no witness, unless every other has answered too.

A replica that goes back to a snapshot **while it runs** is noticed by a gateway on another machine that has run since, and recovers in full. [Nothing else can tell that from a pause](witnesses-of-a-start.md#what-is-left),
so reboot such a machine before it reaches the network.

**With three replicas, a whole site that loses its power while another is gone waits, and so the cluster does.** With five, that takes two gone, or one gone and two such sites.
[To go on could lose a result](gateways-vouch-for-a-disk.md#what-no-design-can-do). Use five, and give each a machine without a gateway.

A replica whose log is missing or fails its checksum draws a new identity. A damaged log still says where it ended, so the others need not wait for it. The leader removes the old
identity, sends the new one the log, and only then lets it vote. An empty disk never founds a cluster. `gridspan up` prepares a first replica's
log only as it redeems that replica's first invitation, which serves once. By hand it is `gridspan replica --found`.

## Sick parts, and overload

| part | it is sick if | found by |
| --- | --- | --- |
| a disk | for 3 s no write of 256 KiB runs at 10 MB/s and syncs promptly, and the device does less than that in all | its own daemon |
| a disk, too | for 3 s its writes fail with an error of the device, or for 30 s one does not end, however busy the device is | its own daemon |
| a replica's disk, too | in the last 30 s it has not given back a partial that had just been written to it | its own daemon |
| the exports' mount | the same for opening the exports, and reading again what a job has just read | its own daemon |
| a processor | for 3 s a thread never wakes three times running without being 0.1 s late | its own daemon |
| a cable | two visits' pings, or for a member those of 4 s, all run under 250 Mb/s and a third of the site's usual rate, while neither end's cable or daemon is busy and pings to other hosts are quick | the site's gateways |
| a gateway's way to its nodes | it reaches under half as many hosts as another gateway | that other gateway |
| the way to a compute host | ten visits in a row fail | the site's leader |

Gateways visit each of their site's hosts every 1.5 s, or 20 hosts a second in a large site, and ping about two hosts a second. What they find travels with
the routes, so every member knows it without a scheduler. `gridspan status` and `gridspan doctor` name the part.

| what is late | what happens |
| --- | --- |
| the site's leader itself | A node is silent after 4 s, of which at most 0.2 s count for each time that the leader has caught up with its messages. A node that dies is noticed at once, by its connection |
| any daemon, while it waits for a transfer | The limit is waited out in ten parts, and a pause of the daemon's own counts as one |
| chunks, on their way to the nodes | The leader has at most 512 on their way, or as many as have arrived in the last 2 s. It counts at most four for one node |
| a part for a combine | The combine is tried again. After the third time the part is uploaded instead |
| a partial for an upload | The upload is tried again. The partial is computed again only if its node is lost, says that it lacks it, or withholds it for 30 s |

## Recovery

`upgrade wait`, `doctor` and `dismiss` ask for more, and all in the same way. They learn the log's last entry, and then each replica counts what it has of all that is saved up to there,
after its store hosts have shown that they still have their files. So they also wait for a result that is still crossing a thin link. They cannot cover what is saved after they return.

A replica asks the others about each file that it lacks. If only one site has it, the copy goes before other bulk traffic.
If every replica has answered, with or without a vote, and none has it or has a store host that is away, the file is lost: `status` names its job to the owner, `doctor` reports it,
and it no longer holds up a recovery. Nor does kept work that no replica has, which `resume` computes again. A dismissed replica that is out of reach is not asked for it.

Results come before kept work. A replica copies kept work only into the room beyond the results that it lacks and a further 1 GiB, or half of a smaller disk.
It recovers without the rest if a majority of the voters, at two sites, have that, and its log names the job. Otherwise it uses that further room too.

## Certificates

| promise | how | tried in |
| --- | --- | --- |
| No certificate, a foreign one or an expired one gets nothing | TLS 1.3 with certificates on both sides, which lead to the consortium's own root; checked again when a session is resumed | `transport/tests/loopback/admission.rs` |
| A gateway can name only its own site's members | each chain's shape and sites are checked by Gridspan, since X.509's name constraints do not cover URIs in the TLS library | `operator/certificates.rs` |
| Revoking a gateway ends what it issued | a certificate names every gateway that invited, signed or renewed it. Only a node that was connected when one of those retired is freed of it | `operator/certificates.rs`, `operator/keys.rs` |
| A site joins nodes, revokes and drains with every other site down, and the root key can be replaced | each gateway signs a record for its own site | `operator/sovereignty.rs` |
| Hosts join only from their site's networks | the gateway looks at the caller's address | `operator/invitations.rs`, `operator/guide.rs` |
| The wrong role gets nothing | a certificate names a site and a role, and one table, `Call::is_allowed`, is asked on every stream | `operator/calls.rs` |
| A revoked certificate gets nothing | the signed membership reaches every daemon, which writes it down and ends that member's connections | `operator/certificates.rs` |
| An expired, changed, spent or foreign invitation gets nothing | the gateway checks a signature over its terms, and another over the new key | `operator/invitations.rs` |
| A site's operator has no say over other sites' members | a gateway's record counts only for its own site. Only the authority's can cancel, remove or weigh other sites' jobs | `operator/invitations.rs` |
| A site's secret adds only that site's nodes, and takes each of its listed places once | it is a bundle of invitations, and one that is used after its place has been filled certifies nobody | `operator/setup.rs`, `operator/keys.rs` |
| Only the root key adds or dismisses a replica | the scheduler obeys the signed membership, and no request. A site can revoke or replace its own, and a replica's operator can refound the log | `replicas.rs` |
| A user cannot read or cancel another's job | jobs are looked up under the caller's name and site, as export rules are, and a site gives no name out twice | `jobs/lifecycle.rs`, `operator/sovereignty.rs` |
| A name stays with its first holder, even if a restored gateway gives it out again | a later certificate for a name works only while it is listed as the same person's, and replicas refuse a gateway that knows less of the name than they do | `operator/names.rs` |
| A revoked key's jobs end, even if its user has joined again | a job bears the last revocation that its gateway knew, and any later one cancels it | `operator/names.rs` |
| A digest grants nothing | a job may name a file that no job of its user has only if a gateway of the site has had its bytes from this user | `operator/users.rs` |
| No key is given to a job, within limits | one list is asked of every file that is sent or served. Listed and `--in-place` folders are searched | `operator/hostile.rs`, `site/covers.rs` |
| A job's services answer that job alone | each job has its own PMIx server, in a process of its own. A rank's socket has a random name, and answers only connections that the job's own firewall has made | `mpi/neighbours.rs` |
| Inputs are read only under exports | paths are resolved, symbolic links and all, when they are opened | `jobs/bad_input.rs`, `site/exports.rs` |
| A tunnel reaches only its job's ranks | it names a rank, never an address | `mpi/launching.rs` |
| A kernel reads only what it is given, writes only to its own space, reaches no service, cannot signal another job or the daemons, and leaves no process | a sandbox | `operator/hostile.rs`, `site/neighbours.rs`, `site/kernels.rs`, `executor/tests/kernels.rs` |
| Nor can a rank, or have its node read it | the same sandbox, round the program's loader too; the node follows a rank's links by the rules that the sandbox is made from | `mpi/files.rs`, `site/rules.rs` |
| `/metrics` and the dashboard are closed to other hosts | they bind loopback unless told otherwise | `operator/doctor.rs` |

The root key signs the **charter**, which lists the sites, gateways and replicas, and a **ticket** for each gateway. A gateway
certifies its own new key with its ticket. The first key that is seen under a ticket is the only one that is believed afterwards. With that key
the gateway signs its site's certificates, and a **record** of whom it has admitted and revoked. Members pass the charter and the records on to each other.

A daemon that has heard from another site refuses an unknown gateway whose ticket has expired, unless a gateway that it knows vouches for it, or it shows a fresh
ticket for the same key. A replica, node or user that does not believe its gateway asks it for the membership all the same, and takes from that only what
the root or a gateway that it does believe has signed. So it catches up with a new root or a new gateway that it has missed.

An invitation holds its terms (who, where, until when), a key of its own, its maker's signature over both, and the root's public key.
The joining host accepts only a gateway of that root, and signs its new public key with the invitation's. So any of the site's gateways can
honour it, and none can use it again or put in a key of its own. The operator's own gateway does see the invitations that it makes.

Redeeming one, or bringing a newer charter or the record of a welcome gateway, is all that a caller without a certificate can do. It has its own TLS settings on the
gateway's one port, and may send one message of 256 KiB within ten seconds, 64 callers at a time.
The same port's UDP side answers only a packet that names a session which TCP has already authenticated,
and QUIC's handshake must then show the same gateway's certificate.

A site's secret holds an invitation for its nodes, and one for each of its gateways and replicas that has not joined.
Whoever steals it before those have can take their places, and the real host is then told that its invitation has been used.
`up` hides the secret's file, and the host's other homes, from users' programs.
