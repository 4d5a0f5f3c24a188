# New files ignored their folder's default access list and setgid bit

**Found by** the second outside test of the clients.

**Seen.** Where the folder's rules give 660 and 2770 with an entry for a colleague, the job's file and folder came back as 644 and 755, with none.

**Cause.** Ranks do not see those rules, and files are made elsewhere and then renamed into place.

**Fix.** The delivery gives new files the folder's default list, and new folders its setgid bit. A mode that is just what the `umask` leaves is replaced by what the list gives, unless it admits only the owner. A log's copy is never more open than the list.

**Test.** `new_files_follow_their_folders_rules` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** A rank's own `chmod` to the very mode that the `umask` leaves cannot be told from none. Ranks still see the modes that their `umask` gives.
