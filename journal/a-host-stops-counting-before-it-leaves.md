# A host stops counting before it leaves

**The problem.** `dismiss` of a store host looked at the scheduler's status, and then revoked the host. Commands at different sites each counted on the others' copies,
and [a result was lost with no fault](bugs/store-hosts-dismissed-at-all-sites-at-once-lose-every-result.md). `upgrade wait` and `doctor` read a different field of the same status, which
[left out recent results](bugs/upgrade-wait-returns-while-a-far-replica-lacks-a-result.md). That status is up to half a second old, and a dead store host's word lasted 15 s more.

## Where the intent is recorded

Only the chosen options were built, so the others have no numbers.

| option | why, or why not |
| --- | --- |
| A lock in the log, so that one dismissal runs at a time | A command that is killed leaves the lock. The host's pieces would still cross the links, although they lie in the same room |
| A mark in the log | A site's own affair would need the scheduler, and a refounded log could forget it |
| **A mark in the site's record of the membership** | It is signed, only grows, outlives the command, and takes the same way to the replica as the revocation that follows |

The mark cannot be taken back, since another command may have seen it. A host that joins again is a new member, and is not leaving.

## How the log host stops counting

The first idea was to change the state of a running session: its pieces, its tiles, its partials and its room. Each of those has work under way.
Instead the log host **ends the session**, which already takes all of that back, and the host's next session is only read. That costs running jobs what the host had of them, as its revocation always did.

## Whose word counts

| option | why, or why not |
| --- | --- |
| Number the scheduler's questions, and have the replicas' reports echo the number | It adds state to the leader and a message, and says nothing of why a copy fails |
| **Ask each replica, after learning the log's last entry** | The answer is later than the question by construction. The call for a member's health exists, and the log host can ask its store hosts first |

`dismiss` asks twice: the others' answers must be later than its own replica's acknowledgement. Then, of two commands that overlap, the one whose replica acknowledged last sees the other host as gone.

A question that moved to the newest entry at every look could never be answered while jobs keep ending. One that never moved would, after hours of copying, say nothing of those hours.
So it stays fixed until it is answered, and is asked again if that took over 10 s.

## Away is not absent

A lost file holds up no wait, so a wrong "lost" lets every command pass. A store host that is out of touch therefore keeps its replica from denying any large blob, even after its dismissal has begun.
Otherwise three operators who each dismissed a host that was merely down would all get exit 0. Only a revocation ends the doubt, and `--abandon-results` is the way to one.
