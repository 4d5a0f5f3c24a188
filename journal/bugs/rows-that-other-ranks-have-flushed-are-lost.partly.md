# A restart loses rows that other ranks have flushed

**Found by** the outside test of the clients.

**Seen** Under `--checkpoint-on`, a rank other than 0 flushed rows to a file that it kept open. After a restart some were missing, with exit 0.

**Cause** Rank 0's checkpoint publishes only its own open files. The others' are published within a second, and so after it.

**Tried, and undone** Every node published its open files and mappings before the checkpoint entered the log. The other ranks run on meanwhile, so the review got later writes into checkpoints, and doubled rows. A mapped work array also stalled a job with no fault.
A right fix must cut the others' writes at the last collective call that rank 0 had passed.

**Test** The script is among the known bugs.
