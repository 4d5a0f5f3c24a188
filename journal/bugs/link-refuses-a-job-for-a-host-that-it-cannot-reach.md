# A glob through a link was refused for a host that it could not match

**Found by** its script among the known bugs.

**Seen** A job was refused because a host was down, although the pattern could not reach that host's disk.

**Cause** A host reported only the folder behind each link, so any absent disk below that folder refused the job.

**Fix** It reports that folder with the rest of the pattern, which is judged like the pattern itself. Links after the 16,384th were ignored, and now count as leading anywhere.

**Test** `behind_a_link_it_matters_only_if_the_rest_of_the_pattern_can_reach_its_disk` in `gateway/client_api/unseen.rs`. The limit has none.

**Cost** A pattern with over 16,384 links on its way needs every host that has a disk of its own.
