# A gather in two files became two chunks

**Found by** the outside test of the known issues.

**Seen** A sorted survey was cut into two files in mid-gather. That gather was stacked twice at half its fold, with exit 0.

**Cause** A value that came back was looked for only within each file.

**Fix** A scan also gives the file's values, and the client refuses one that two files have, unless the key ends in `:unsorted`.
Shots are often numbered anew in each file, so for a shot's key only a file of several shots that ends with the value with which another begins is refused.
A shot whose first part is a whole file cannot be told from two shots of one number, and still becomes two chunks.

**Test** `jobs/traces.rs`, `a_gather_in_two_files_is_refused_but_shots_may_be_numbered_anew_in_each`.

**Cost** Separate lines that number their cdps alike now need `:unsorted`. Two answers have a new field; files that an older host scans are not compared.
