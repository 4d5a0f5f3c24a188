# `sum:segy` adds traces of different sample intervals

**Found by** the outside test of the clients.

**Seen.** With the interval in the binary header alone, traces of 2 ms were added to traces of 4 ms, with exit 0.

**Cause.** Positions were compared by the traces' own headers only.

**Fix.** A trace that states no interval has the binary header's.

**Test.** `an_interval_in_the_binary_header_alone_is_part_of_the_traces_positions`.

**Cost.** The checksum of such files' positions has changed. A sum of them that runs or is resumed across the upgrade fails, and must be run again.
