# A window of one column was laid along a row

**Found by** the outside test of the clients.

**Seen** A window of the shape (3, 1) in an image of (3, 4) gave a scrambled image, where one of (3, 2) was refused.

**Cause** The check of windows ignored axes of one cell.

**Fix** A window that fits in the result, has as many axes, and whose cells would not follow one another there, fails the job with advice.

**Test** `test_results.py`, `test_a_column_is_no_window`.

**Cost** A short column vector that was meant as a part of a row must now be ravelled.
