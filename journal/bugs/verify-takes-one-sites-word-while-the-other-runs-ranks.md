# `--verify` took one site's word while the other ran ranks

**Found by** an independent test of kernels and their nodes.

**Seen** `--verify all` exited with 0, and every chunk was wrong.

**Cause** A site with no slots just then could not verify, and two hosts of one site would do at once.

**Fix** A site is awaited whose nodes run ranks, or have only just gone. Two hosts still do if the other sites have been out of touch or without nodes for long.

**Test** `verify_waits_for_a_second_site_whose_nodes_run_ranks`.

**Cost** The job waits for those ranks, and `status` says so.
