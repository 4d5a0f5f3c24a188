# A replica on another's backup stopped a consortium of three

**Found by** an outside test of the operator's procedures.

**Seen** One replica was given a copy of another's data folder, and the two sound ones then served nothing.

**Cause** It spoke under the other's identity, which made that one distrust its own disk.

**Fix** A log names the replica that has each identity. One that finds another's name there refuses to start, and says how to keep the results. It does not drop the log by itself, since that may be the last copy.

**Test** `a_replica_refuses_anothers_log_and_joins_without_it` in `operator/changes.rs`.

**Cost** None.
