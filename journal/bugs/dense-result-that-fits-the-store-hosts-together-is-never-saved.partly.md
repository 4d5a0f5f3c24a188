# A dense result that fitted the store hosts together was never saved

**Found by** an independent check of clients' records.

**Seen.** The job was accepted, and waited on empty disks.

**Cause.** A host took a partial only with room for a second, into which to combine it. None was that large.

**Fix.** A store host that could never have both takes the one, and leaves the combining to the others. **Left:** acceptance still goes by the hosts' room together, so a job waits if a partial fits on no single host, or if partials fill them all.

**Test.** None in the project: the script that showed it was run again.

**Cost.** None.
