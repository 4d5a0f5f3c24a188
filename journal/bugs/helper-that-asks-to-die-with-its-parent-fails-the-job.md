# A helper that asked to die with its parent failed the job

**Found by** an independent test of the fixes to what kernels read.

**Seen** A sound job failed with "SIGKILL, perhaps for want of memory".

**Cause** A request for that signal was ignored, so that it would not excuse a real kill.

**Fix** It excuses the signal from the moment when that parent exits.

**Test** `a_helper_may_ask_to_be_killed_with_its_parent_and_that_excuses_no_earlier_death`.

**Cost** None.
