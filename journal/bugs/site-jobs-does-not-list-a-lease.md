# `site jobs` did not list a lease

**Found by** reading.

**Seen** An idle lease kept cores from the site's users, and the operator could not see it.

**Cause** The list had only jobs with running chunks or ranks.

**Fix** A lease is listed with the cores that it keeps, and its steps under its id.

**Test** `a_lease_is_listed_with_its_cores_until_it_is_evicted` in the simulator's `slots/policies.rs`.

**Cost** `site jobs` has a third kind of row, `lease`.
