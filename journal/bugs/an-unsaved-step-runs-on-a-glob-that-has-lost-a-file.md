# An unsaved step ran on a glob that had lost a file

**Found by** an independent test of chains.

**Seen.** From a second home, the step summed three shots of four and raised nothing.

**Cause.** A step did not ask the replicas what the glob had last matched.

**Fix.** It reads the replicas' summary, as a saved job does.

**Test.** Its script now gets the refusal. The project has no test of its own yet.

**Cost.** One more round trip for a step with a glob. Not measured.
