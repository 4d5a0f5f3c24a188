# Shots' own tables were mixed if the user's nodes restarted at the end

**Found by** an independent test of the fixes to what kernels read.

**Seen** The job named a site as left out, and saved its chunks with exit 0.

**Cause** The closing check passed over the user's site as soon as it had no node, and took the word of a site that had just been found to differ.

**Fix** Nodes that have just left are awaited, and a site that differs vouches for nothing.

**Test** `the_closing_check_waits_for_the_users_nodes_while_they_restart`.

**Cost** A job that has read outside data ends later if those nodes leave just then.
