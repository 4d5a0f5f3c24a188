# `concat:segy` dropped the only header that stated the traces' length

**Found by** an independent test of the clients.

**Seen.** The joined file could not be read, if the first chunk stated its length only in its traces and a later one only in its binary header.

**Cause.** The two were described alike, so the first one's headers led.

**Fix.** The description says if the binary header lacks the length or the interval. It also says if traces leave one to that header, and only then do later headers lead. A first version let them lead whenever they had more, which changed sound files' text headers.

**Test.** `a_binary_header_that_lacks_a_figure_does_not_stand_before_traces_that_may_need_it` in `crates/api/seismic/tests/headers.rs`.

**Cost.** Two outputs are refused if each one's binary header lacks a figure that the other's traces need.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `concat-takes-a-later-files-text-header-if-the-first-has-its-interval-only-in-traces`: `concat:segy` gives a later file's headers if the first's binary header lacks an interval or a length that all traces state.
- `concat-fails-if-two-binary-headers-each-lack-a-figure-that-all-traces-state`: `concat:segy` fails if one binary header lacks the interval and another the length, though all traces state both.
