# A withdrawn survey of a node's own disk stayed cached

**Found by** an independent test of the operator's tools.

**Seen.** `keep = false` on a node's disk cleared no cache, if the gateway exported a folder of the same path.

**Cause.** A cached chunk has only its folder's path, and the first host that exports that path answered for it.

**Fix.** For a bare path, every disk that has it is asked, and the limits of all count. A cached copy can be fetched again.

**Test.** `any_hosts_limits_count_for_a_path_and_only_the_right_hosts_for_a_known_folder`.

**Cost.** Each site's sweep makes a call to each distinct disk of the exporting site.
