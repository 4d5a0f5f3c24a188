# Replacing a gateway erased the site's accounts

**Found by** an independent test of the operator's tools.

**Seen.** 8.1 core-seconds became 3.5. In `usage-forgets-bytes-with-one-gateways-disk`, bytes that had been shown went with one of two disks.

**Cause.** Gateways copied the accounts once a minute, the first time a minute after their start. A query made only one of them copy.

**Fix.** They copy at their start and every 5 s. A query makes all of them copy and save, and `dismiss` makes one first.

**Test.** The two scripts. The project has only `usage_adds_up_is_shown_to_whom_it_concerns_and_outlasts_gateways_and_their_disks`, which does not always show it.

**Cost.** Dismissing a gateway takes a second longer. A lost disk can still take its last 5 s of bytes, if nobody has been shown them.
