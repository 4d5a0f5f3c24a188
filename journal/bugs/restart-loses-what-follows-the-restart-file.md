# A restart lost what followed the restart file, or resumed from half of one

**Found by** the review of the checkpoints, and thirteen scripts.

**Seen.** With exit 0, a job that had restarted lacked rows, frames and printed lines that its ranks had written after the restart file, and rows that other ranks had flushed before it.
A restart file that was written in parts could be saved with only the first.

**Cause.** The checkpoint was taken at the close of the restart file, from each rank's own changes, and guesses tried to recognise the wrong ones.

**Fix.** A checkpoint is [the folder at one instant](../a-restart-is-a-crash.md), just before the next restart file is begun.
Rows in a C++ file stream that was never flushed are still lost, as they are by a crash on one machine.

**Test.** `mpi/checkpoints.rs` compares with the stock MPI, killed and run again. `core/folder/src/tests/cuts.rs` goes through all short logs.

**Cost.** A restart repeats one more interval, and rows that are appended twice give exit 5.

**Two more** were found in the new rule by an independent test, and are fixed: the cuts of a step with two restart files all fell between them, and a table with repeated rows
gave exit 0 once it was packed and removed. Both have cases in `cuts.rs`.
