# A rank under `--in-place` left a setuid file through an overlay

**Found by** the second outside test of the operator's tools.

**Seen.** A rank left a setuid program of the nodes' account in its user's folder, on a node with no settings.

The cause, the fix, the test and the cost are those of [the same bug in kernels](kernel-leaves-a-setuid-file-through-an-overlay.md).
