# A new scheduler that reached only the bad site released its rubbish

**Found by** the review of the cross-check.

**Seen** The sound site was cut off for 25 s and the scheduler restarted. The job was done with 0 of 8 rows.

**Cause** A scheduler awaited only the sites that it had itself heard.

**Fix** While only one site has outputs and none is released, a scheduler that has taken a job over awaits every site that may run it for 30 s, as it
does a site that has just left.

**Test** `a_new_scheduler_awaits_the_sites_that_it_has_yet_to_hear`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Availability: such a job waits up to 30 s if any site is away.
