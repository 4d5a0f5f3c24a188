# A program that `find` or Perl could not start was not missed

**Found by** an independent test of the fixes to what kernels read.

**Seen** The job saved only a header, with exit 0.

**Cause** Their children exit with an ordinary status.

**Fix** Such a child that exits after it has tried to run a program, and still has its old words, has missed it. Python is left out, since it raises an error that its script has to handle.

**Test** `a_program_that_find_or_perl_cannot_start_is_missed`.

**Cost** One more look at `/proc` for each start.
