# `segy:sx` merged two shots with different scalars

**Found by** an independent test of the clients.

**Seen.** Shots at 125 m and at 12.5 m became one chunk.

**Cause.** A key was its bare number, without `scalco`.

**Fix.** A file is refused if one number of a key stands for two positions, or two numbers for one. To scale the key would change `$GRIDSPAN_KEY`.

`--regroup` [sorts by positions](regroup-joins-positions-whose-scalars-differ-between-chunks.md).

**Test.** `a_key_is_refused_only_where_its_scalars_would_join_two_positions_or_part_one` in `crates/api/seismic/tests/layouts.rs`.

**Cost.** Two more entries in memory for each gather of such a key.
