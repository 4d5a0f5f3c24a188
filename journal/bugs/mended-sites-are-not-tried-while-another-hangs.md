# Mended sites were not tried while another hung

**Found by** a new script for an old hang.

**Seen** A kernel failed at two sites and hung at the third. The two were mended, and the job never ended.

**Cause** A chunk that has failed goes to a site that has not tried it. With no chunk finished, nothing says how long to wait for that site, and the others were never asked again.
The first fix covered only a chunk that was running there. With more chunks than slots, it waits behind those that hang.

**Fix** Once that site's slots have been busy for 30 s, the sites that failed the chunk try it too, now and then.

**Test** `sites_that_are_mended_get_a_chunk_back_from_the_one_where_it_hangs` in the simulator, with 1 to 200 chunks.

**Cost** One failing attempt at each such site, at intervals.
