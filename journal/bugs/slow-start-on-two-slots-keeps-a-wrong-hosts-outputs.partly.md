# A slow start on two slots kept a wrong host's outputs

**Found by** the outside test of the core.

**Seen** A site's hosts were set aside, and the job was done with 30 of 32 rows.

**Cause** Only the output that ended first was taken for a possible slow start.

**Fix** So is each that began before that one ended. And until a host has computed rightly, none that took under three quarters of the usual time is ordinary if the host has written as much at once.

**Test** `no_slow_start_is_released_on_any_slot_whatever_its_length`, in `gateway/job/evidence.rs`.

**Cost** Speed: a few more outputs of fast hosts wait for a later one, or for a check.

**What is left.** At a load of 100 to 280 the script still failed in about half of its runs, so it is among the known bugs again. The cause was not traced.
