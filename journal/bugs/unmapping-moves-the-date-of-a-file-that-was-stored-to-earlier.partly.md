# Unmapping moves the date of a file that was stored to earlier

**Found by** an independent test of an earlier fix.

**Seen.** A rank stored a model through a mapping, wrote a table, and then unmapped the model. The model had the later date.

**Cause.** A mount learns of a store only when Linux writes its page back, and dates it then.

**Why it stays.** Take a rank that has read a mapped page. One then stores and writes the table, and another writes the table and stores. Both unmap. The mount gets the same requests in the same order, and the two need opposite dates.

Two ways were weighed, and neither was built.

- To date a store by the read of its page mends the first rank and breaks the second, whose newer model would seem older than its table.
- To have pages written back before each write to another file tells them apart. A mount can only do that by dropping them, so a rank with a large mapping would read it again after each line of its log.

POSIX allows any date between a store and the next `msync`. To call that after the stores gives the right one.

**Test.** `testing/known-bugs/mpi/unmapping-moves-the-date-of-a-file-that-was-stored-to-earlier.sh` shows it.
