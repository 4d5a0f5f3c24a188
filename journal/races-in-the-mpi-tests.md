# Races in the MPI tests

Each whole run tended to fail in another test, so soaking could not find them all. The suites `mpi`, `ranks`, `folder` and `collectives` were read instead, with two questions:
which legal schedule fails this test, and which lets it pass without its fault?

| weakness | tests | now |
| --- | --- | --- |
| A rank was found by one look at `/proc/*/environ`. That is empty during an `exec`, and when ids wrap a child comes first. | about twenty | `Running::rank` waits for the child of the sandbox. |
| One `status` was asserted on, which is null during an election. | most that restart | It waits for an answer. |
| A reason for waiting was read at one instant. | two of `launching` | They wait for it. A job that had wrongly run could never give it. |
| The job could end before the fault. | LAMMPS, `a_cut_link…` | It is held at a gate. |
| Bytes on the wire also have probes. | `origin`, `unchanged_files…` | Payload is counted. |
| The gateways sent 3 to 11 copies of a file, with probes and the cache's copies, against a bound of 8. | `a_sites_nodes_pass…` | What the nodes pass on is counted. |
| Any failure passed that did not say "restart". | `a_log_that_grows…` | The ending is checked. |
| The node had never heard of its rank's end during the pause. | `a_ranks_last_output…` | It waits until the rank is reaped, and shares no folder. |

The last was found only by replacing a flag with the real condition. A sandbox walks its `/tmp` when a rank ends, the lab's mount lies in there, and so the walk waited for the paused gateway.

Two were faults of the product. "Too many ranks" named the slots of the sites that had reported within the last 1.5 s, and the advice on `--sites` left out a site whose report was as late.

The changes of the last six rows have passed one to four times each, and still need their twenty runs.
