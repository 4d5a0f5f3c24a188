# A model behind a link differed between sites unnoticed

**Found by** the review of the tracing of reads.

It has the cause, the fix and the test of [a model that is linked into scratch](a-model-linked-into-scratch-is-stale.md).
