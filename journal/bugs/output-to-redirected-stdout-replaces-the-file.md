# An output to redirected standard output replaced the file

**Found by** the outside test of the clients.

**Seen** `fetch -o /dev/stdout >>all.bin` replaced `all.bin`. A file that was replaced also lost its mode.

**Cause** The path was followed through `/proc` to an ordinary file, and a draft was renamed over that.

**Fix** Links are followed only as far as `/proc/PID/fd`, and the output is written through the descriptor. A draft takes the mode, group and owner of the file that it replaces, as far as the account may give them.

**Test** `an_output_is_added_to_a_redirected_stream_and_keeps_the_mode_of_a_file` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
