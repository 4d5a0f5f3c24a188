# Splitting SEG-Y and SU without a rewrite

A survey is too large to convert, and a kernel expects a valid file. So a chunk is a byte range of
whole traces, and the file's leading headers go in front of it.

- **The headers cannot be copied as they are.** Revision 2 counts its traces and trailers in the binary
  header, so a verbatim copy makes every chunk look truncated. `chunk_headers` clears both counts.
- **Keys are compared as bytes.** A boundary is only a change of value, so sign and byte order do not
  matter, and a key at any offset and of any width needs no special case.
- **Byte order.** Only revision 2 declares it, but a sample format code is valid in just one order, in
  every revision. SU declares nothing. Asking whether the trace length divides the file's size fails
  for traces of varying length, and for 257 samples, which reads the same both ways. We follow up to 16
  traces in each order, and break a tie by which order makes the header's counters small.
- **Whose trace length?** Revision 0, or the fixed-length flag: the binary header's, as in segyio.
  Otherwise the trace's own, unless that is zero.
- **Only 4-byte floats are summed.** Integer and 8-byte samples would lose bits in `f32`, so they are
  refused by `separate`. They can still be split.

Boundaries are checked against segyio for every header name that it has. The first try failed, and the
fault was not ours: segyio 1.8.3 cannot open the 1- and 2-byte files that `segyio.create` writes, because
it spaces their traces as if samples had 4 bytes. The test now sizes the file itself. Revision 2 and SU
are tested only on files that the tests make byte by byte.

A scan of 109 MB in memory took 25 to 28 ms (three runs, one thread, shared machine), about 4 GB/s. It
reads nearly every byte, so at that rate 400 GB would need 100 s before the job starts, and more from
a cold disk. Searching for boundaries by bisection would be far faster, but is wrong when a key's value
returns, as in A, B, A. It was not built.
