# Changing the replicas without breaking promise 1

**The problem.** With replicas at a, a, b, c and d, the operator of b could retire c and d from his own
replica's socket. Site a then had two votes of three, committed a job's end alone, and took it along
when it was lost. Reading the code for other ways to the same end found two more:

- A replica that returns with an empty disk has its old identity removed before the new one votes. With
  two such at once, a has a majority for a moment, and nobody gave an order.
- `dismiss` revoked a replica at once. A result on three of five replicas, two of them dismissed before
  the repair, was left with one copy.

**Who may.** The socket, `--retire`, `--admit` and the request behind them are gone. The scheduler reads
the signed membership and retires whom it dismisses, so there is nothing to forge. The old reason for the
socket, a lost authority, is already met by copying the authority's key to another gateway.

**The moment of majority.** Three options:

1. Refuse the removal too. Then a, a, b, c with c wiped can never take c back.
2. Add the new identity before removing the old one, or swap them by joint consensus. It is the
   textbook way, but one identity a replica is assumed all through the recovery rules.
3. Let the moment be, and commit only what is at two sites (chosen). raft-rs has this as group commit,
   for TiKV's two data centres. It is five lines, and also covers a single site that others have joined.

**The results.** A replica leaves in three steps: it loses its vote, the others report that they hold
every blob named up to that entry of the log, and then it is revoked. My first plan was to wait for the
copies before taking the vote away. On a busy consortium that never ends, since the leaving replica
keeps being one of the majority that saves new results.

**Left.** Half of the votes at one site is allowed, with a warning, because going from three replicas
to two cannot avoid it. Losing that site then harms no result, but needs `--refound`.

## Details, as of release 0.5

### Changing the replicas

Every change keeps promise 1.

- A replica joins only if the root key has listed it, and leaves only
  when the signed membership dismisses it. One that returns with an empty disk needs neither again.
- The scheduler gives no vote to a replica, and takes none from one, if a site would then hold a
  majority. With half of the votes at one site, its loss harms no result, but stops the consortium
  until it is back or another replica is refounded. `dismiss` and `doctor` warn of that.
- The log commits only what is on replicas at two sites. This covers the moments in which a site has a
  majority because a replica elsewhere is being given a new identity.
- A dismissed replica first loses its vote. It is revoked only once a majority of the others, at two
  sites or more, has a copy of every result and of all kept work. `--abandon-results` skips that wait.
