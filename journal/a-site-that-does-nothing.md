# A site that does nothing, and does it fastest

This design has been replaced: see [An attempt is judged by itself](an-attempt-is-judged-by-itself.md).

At one site of five a wrapper script's program was missing. It wrote nothing and exited 0, so it looked fastest,
took 192 of 200 chunks, and the job saved 194 zeros with exit 0.

## Options

1. **Hold back each doubtful output** until the same node gives an ordinary one. It catches single nodes too, but a dead shot
   in the last round of half-hour shots would cost the job another half hour, and a filter whose outputs are mostly
   empty would be checked again and again. Not built.
2. **Combine at once, and undo.** A partial cannot be taken out of a sum, so undoing means starting again. Kept only as the
   last resort: a site that is found odd after its release fails the job, which then cannot be resumed.
3. **Hold back a site's first outputs** until the scheduler has something to compare them with. Chosen. It is one flag at
   the site's leader, and the reducers know nothing of it.

The doubted site computes the witness's chunk, and not the other way round. Two empty outputs for one chunk prove nothing,
and the witness may have no free slot for an hour.

## Comparing without moving the outputs

An output may take a gigabyte, so nodes send a fingerprint of 56 bytes: a hash of what rounding cannot change, and four
random projections of the real numbers, from 64 pieces of 1 kB. Comparing cell by cell, each within a part of its
own size, was rejected on paper: most cells of a wavefield are noise near zero, which a GPU flushes and a processor keeps.

## Wrong guesses

- *Two sites that agree on the time vouch for each other.* In the simulator, two sites that wrote rubbish in 10 ms were released
  before the others' first chunks were old enough to look slow. Now a time under a second vouches for nobody.
- *An attempt's age says how long a site has been awaited.* Nodes that hang and then leave reset it for ever, and the other
  site's only chunk was never released. The wait now runs from the site's first share.

A site that has finished nothing may be slow and right, or hung. No rule can tell which, so full outputs wait for it
for 30 s and eight of their own times. Empty ones wait for as long as it works: real shots take hours.
