# The third table at full size

**The questions.** Is the 1.94 floors of `offsets` in [the second table](the-second-table-at-full-size.md) due to the code or to the machines? And what do runs of neighbouring chunks, relays' credit and the new save give at full size?
One machine shows no difference between the two commits, so the first needs both of them in turn on one set of separate machines. The cluster is the second table's: 94 machines with 278 cores.
