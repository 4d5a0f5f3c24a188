# A file that was missing behind a link in scratch space was not noticed

**Found by** an independent test of kernels and their nodes.

**Seen** Rows with and without a table, with exit 0.

**Cause** A path that led through such a link to a hidden place was not noted.

**Fix** It is noted as a miss at the place to which it leads.

**Test** `a_hidden_file_is_missed_through_a_link_in_the_kernels_folder_too`.

**Cost** None.
