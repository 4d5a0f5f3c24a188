# `--verify` passed a wrong site on a dead shot

**Found by** an independent test of the stated limits.

**Seen** A site that wrote only headers was trusted after one chunk whose right output is a header.

**Cause** One agreement verified a site.

**Fix** It takes agreements on two different outputs. Until then all of its outputs are compared. A header that holds the number of its shot defeats this, and only `--verify all` is exact.

**Test** `so_is_one_whose_rubbish_is_the_right_output_of_most_chunks`.

**Cost** One more chunk for each site. A job whose outputs are all the same is computed twice.
