# A view for kernels

[The ranks' mount](a-trial-of-the-mount.md) took 160 times a direct run for a cached open. A server for files that cannot change takes 1.4 times (one run, on a busy machine), so the view is built, behind `--view`.
