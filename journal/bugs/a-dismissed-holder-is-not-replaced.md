# A dismissed holder was not replaced

**Found by** a review of the promises.

**Seen.** A stage kept one copy fewer for good.

**Cause.** Nothing recorded which other sites might hold it.

**Fix.** A stage notes the other sites that could have been chosen, and the next of them takes a dismissed or withdrawn holder's place.

**Test.** `a_dismissed_holder_is_replaced_and_two_cannot_leave_together`.

**Cost.** The stage crosses the links to that site, and takes room there. A stage of 0.5 has no such list.
