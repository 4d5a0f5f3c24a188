# Shots' own tables differed between the hosts of one site

**Found by** an independent test of the fixes to what kernels read.

**Seen** One host had an old copy of the tables. The result had both versions, with exit 0.

**Cause** The closing check dropped an entry as soon as any host had it as the work had found it, so the stale host vouched for itself.

**Fix** One host must have all that any host has. Otherwise the log rules on each difference as one between hosts.

**Test** `jobs/generated/installations.rs`.

**Cost** A host that has what an earlier one lacked reads all of the register.
