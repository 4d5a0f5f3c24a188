# Lost or late records of a user failed open

**Found by** the outside test of operators' procedures.

**Seen.** A thief's job ran on after `revoke`, if its user had joined again before the scheduler heard of either. And a replaced gateway that was cut off gave a user's name
to a newcomer, who then fetched her results.

**Cause.** Certificates are checked at gateways, and jobs belong to names. The scheduler knew only the name, so whatever the gateway had not yet heard counted as not having happened.

**Options.**

| | for | against |
| --- | --- | --- |
| Users' keys listed in the Raft log | one writer, and nothing to merge | a site that is cut off could admit nobody, which is promised and tested, and every user would have to be migrated |
| A gateway gives out no name until it has heard another site | ten lines | the same promise, and it does nothing for the thief's job |
| The log notes each revocation, and cancels the user's jobs once | no field in a job | a job that comes later, through a gateway that has still not heard, outlasts it |
| **What a gateway knew of the name goes with all that it does in that name** | needs no majority and no migration | a user may be refused for the moment that a record takes to spread |

**Fix.** A request carries the gateway's `NameHistory`: the name's first holder and its latest revocation. A replica that knows more refuses it, and the client asks again.
A job keeps the revocation, and any later one cancels it, with the jobs that its ranks have submitted. A site's record says which users were admitted as new, and the merge drops a
second such holder of a name. A certificate for a name with an earlier holder works only while it is listed, so the newcomer gains nothing by going to a site that has never heard of him.

**What remains.** Which holder is first is decided by versions that follow the gateways' clocks. A gateway that has lost its records *and* whose clock is before the first holder's joining would reverse them.

**Test.** `testing/system/tests/operator/names.rs`.
