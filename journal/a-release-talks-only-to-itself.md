# A release talks only to itself

**Problem.** Releases 0.2, 0.4 and 0.5 each took a stop, yet the code for rolling upgrades was kept for a future 0.6. About ninety files wrapped a field in `Since` or `Requires`,
and each whole test run built the product a second time, under the next number.

**What went.** Those types, the consortium's version, `upgrade finish`, the offer of two versions in a handshake, and the lab's and the audit's rolling upgrades.
`upgrade wait` stays, since replacing a replica needs it. The simulator's upgrade seeds still restart every daemon in turn.

**What must not change** is every stored byte. In postbag's Slim format a newtype and a unit take none, so the wrappers could simply go, and the bytes that 0.3.0 and 0.4.0 recorded still decode.
One was a named field, which a record counts, so `Output::Named` keeps a `()` in its place.

| a value's first byte, which was the newest version that it used | |
| --- | --- |
| always this release's | Encoded values are hashed, so digests of stored partials would change with each release. |
| always 2 | An earlier release would not know a newer log from a damaged one. |
| **2, but this release's in the log and in daemons' records** | It needs no thread-local state either. |

**Cost.** Every upgrade stops the consortium.

**Still to delete.** Replicas still tell each other that they answer roll calls: `RollCallSupport`, `Message::Stored`, and `introduced` in the daemon. To remove that changes when replicas ask each other, so it needs a sweep of seeds.
