# `--split traces:N` takes a SEG-Y file for SU

**Found by** the outside test of the clients.

**Seen.** Two of 60 sound files, whose textual headers have a zero byte, were refused as truncated.

**Cause.** One chance agreement of two would-be SU headers decided the format, and SEG-Y was not tried.

**Fix.** A file that could be either is read through as both, and is SEG-Y if only that fits.

**Test.** `a_segy_file_whose_text_passes_for_the_start_of_an_su_file_is_still_segy`.

**Cost.** Only such a file's headers are read up to twice more.
