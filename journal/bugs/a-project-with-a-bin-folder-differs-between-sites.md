# A project's data differed between sites if it had a `bin` folder

**Found by** the review of the tracing of reads.

**Seen** Two sites' models were mixed, with exit 0.

**Cause** All that lay below a folder with a `bin` or a `lib` counted as software.

**Fix** Only what lies in an installation's own folders does, such as `bin`, `lib`, `include` and `share`.

**Test** Only the review's script, by hand.

**Cost** None.
