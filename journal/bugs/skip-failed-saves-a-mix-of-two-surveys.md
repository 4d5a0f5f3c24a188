# `--skip-failed` saved a mix of two surveys

The same bug as [skip-failed-turns-off-the-check-for-changed-input](skip-failed-turns-off-the-check-for-changed-input.md).
