# Store hosts

**The problem.** A replica was one host. It had to hold all of a result beside its partials, so a job with a terabyte of cells was refused on the lab.
It also had to take in every byte: at 10 Gb/s, 4 TB need 3,200 s, before any partial. A copy with one bad block was fetched again whole, and the scrub needed 5.8 days a terabyte.

## The options

None but the last was built. The reasons are counts of bytes and of code, and no measurements.

| | why not |
| --- | --- |
| Store hosts as the log host's remote disks | Room grows, but every byte crosses the log host twice. Saving gets slower with the first host |
| A reducer on each store host, as a peer of all others | The recipe, the ledger and the rule of the majority would have to know which hosts make a replica. Holdings would grow with the square of the hosts |
| A result as a list of ordinary blobs | A result's name would depend on how it was cut, the catalog would have thousands of entries for one job, and old results would be a second kind |
| The log host stores which host has which piece | I began with this. A log host that is started on an empty or unmounted folder would then take terabytes of sound pieces for rubbish. To spare them until it has recovered needs room for two copies |
| **One state machine, whose effects are dealt to hosts that describe their own disks** | |

A store host runs the replica's drivers unchanged. The reducer needed two new events, for the number of hosts and for lost tiles, since all else that a lost host causes is what a bad disk already did.
A session's end is a restart for the store host, so there is one way to recover. No stored format changed: a piece's hashes are subtrees of the blob's BLAKE3 hash, and a whole file on the log host goes before any pieces.

**Partials are read across the site.** A gateway does not know a partial's cells when it begins to send it, so the partial seldom lands on its tiles' host. Its bytes then cross the site's network once more.
The simulator does not charge for that.

**Small results stay on the log host:** under 4 GiB, unless they would take a sixteenth of its free room. Store hosts do not even hear of such jobs. Readers are referred in the answer that they would have waited for anyway.
Only a gateway must ask first. It does so from 2 MiB at its own site, and from 32 MiB elsewhere, where the round trip is dearer.

## What was checked

- Simulated, seeds 799,999,000 to 799,999,999: store hosts stopped 4,604 times among the usual faults, and 250 times lost pieces of a result. No seed broke a promise or failed to end.
  The simulator runs the product's placement and its register of pieces. Its store hosts stop with their log host, its disks have no size, and a repair costs it the whole blob's bytes.
- Real processes: a result of 69 MB on disks of 64 MiB, as cells and concatenated, with a disk lost at a random instant and again afterwards (20 runs), with a log host's disk lost, and with rot.
- Once, on the same lab: a job failed at its last chunk, each site in turn lost all its store hosts' disks, and `resume` computed only that chunk.
- An idle store host took 1.8% of a core in a barely optimised build, against 3% for its log host and 7% for a gateway. So tests' labs have none unless they ask.

**Wrong guesses.** A tile first stayed on its host for good, which is for ever if that disk is full. The pieces of an unfinished copy first got an upload's 15 minutes.
And a log host that boots before its store hosts found every large result missing, and would have copied them all onto its own disk. I found these by reading, and they have no tests of their own.

**Two failures in eleven runs,** at a load of 400 on 32 cores: the third replica's repair did not end in two minutes. A load gave up a stream after 2 s of silence, which twelve streams in the background can well have,
and a store host gave up all of a repair when one block took a minute. Background loads now wait 20 s, and only the load gives up. In one of the two, the repair was needed only because the job had ended
and the store hosts had dropped its partials while their log host was still reading them. They now keep them until it has finished.

## What is missing

- Concatenated results and sums of traces are still put together by the log host, which reads the partials from the store hosts and sends them the pieces. They may be of any size, but do not get faster with more hosts.
- A preview is made whole on the log host. One partial must fit on one host.
- Pieces are not moved to a new host, and a dismissed host's pieces come again from other sites and not from itself.
- Each host rereads its tiles before it seals them, which the simulator does not charge.

## Details, as of release 0.5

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

### Lose or remove one

| what happens | what the replica does |
| --- | --- |
| a store host dies, hangs or is silent for 15 s | It no longer counts as having those results, and fetches just the missing pieces from the other replicas. Running jobs' lost partials and tiles are made again |
| it comes back, or the log host restarts | Its pieces can be fetched at once, and count again when it has reread them |
| a piece rots | A read or the scrub finds it, and that piece is fetched again. Each host rereads all that it has within a week |
| the log host loses its disk | The store hosts' pieces stay, and are used again |

`gridspan status` shows how much each replica has yet to copy or reread, and `doctor` names store hosts that do not answer.

To remove one, run `gridspan dismiss oslo/store/s0` on a gateway of its site, and then stop it. The command first waits until a majority of replicas at other sites has every result.
The other store hosts, or else the log host, need room for what it held.
