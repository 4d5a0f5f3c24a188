# Rows that name their sites can fail a sound job

**Found by** the third review of the cross-check.

**Seen** One site's name, or its processor's, had a word more, and the job failed for want of a majority. So it did in `rows-that-name-their-site-fail-after-a-slow-start`.

**Cause** A quick output's length may differ by a sixteenth, which is no word at all in a short row.

**Tried, and undone** Outputs might differ by two words. The next review got error messages of that length into two results, with exit 0, and a wrong answer is worse than a failure.

**Test** Both scripts are among the known bugs.
