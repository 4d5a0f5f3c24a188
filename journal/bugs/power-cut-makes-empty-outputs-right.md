# A power cut made empty outputs right

**Found by** the third outside test of the core.

**Seen** All daemons restarted, or the job was resumed, while a licence server was down. The job was done with 12 of 60 shots.

**Cause** Only the scheduler and the leaders knew the reference, in their memories. Their successors saw only empty outputs, and took those for right.

**Fix** The log keeps the reference, and passes it on with the work. A new scheduler judges afresh as before, but takes up the log's reference if all outputs are empty, shorter or far sooner.
The least usual time no longer falls while the outputs that would lower it are being compared.
A job of a series has the reference only if it reuses that chunk.
A longer message that the witness has come to print too no longer passes for a random kernel's output. One of about a right output's length still can.

**Test** `what_is_usual_outlasts_a_power_cut_and_a_resume`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Format: a log entry and the log's record of a job have one more field, which earlier builds ignore. A job writes a few more entries, for which no output waits.
Three simulated nights' times have moved by about a hundredth, either way, and are recorded anew. An outage with error messages fails the job for good.
Availability: a cancel and a resume no longer end a job whose kernel is empty whenever a chunk is repeated, since an outage looks the same.
