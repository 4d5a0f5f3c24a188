# Seismic files that were wrong with exit 0

## The problem

Ordinary mistakes gave a file that looked right. Traces of different positions were summed under the first one's header. SEG-Y outputs were joined
with a file header in front of each. An unsorted file was cut into fragments of gathers. An input named twice was stacked twice.

## Refuse where the fact is known

| mistake | where it shows | what happens |
| --- | --- | --- |
| traces at other positions | where two partials meet | each partial carries a hash of its traces' layout and positions, and unlike ones cannot be combined |
| a key that comes back | while the file is split | refused, unless the split says `:unsorted` |
| an input named twice, or an output over an input | in the listing | refused, by site and inode, so that links are seen too |
| a glob that has lost files | in the user's home, which keeps each glob's last list | a warning, since files are also removed on purpose |

Sending every trace's header to the client to compare would have found the first mistake only at the end of the night. A hash in the partial finds it
at the first combination.

`concat:su` and `concat:segy` are kinds of their own. Guessing the format from an output's first bytes would change what plain `concat` means for bytes that
merely look like SEG-Y, so plain `concat` only warns.

## A key that comes back in another file

At first a key was checked only within each file. One file a shot with `--split su:cdp` passed that, and made every trace a gather. Now each file's scan returns its
keys as ranges, and the client compares them.

Refusing every repeat would refuse two lines that both begin at shot 1, and synthetic surveys in which every file has `fldr` 1. Telling a shot that is cut in two from a
shot that is numbered again would need the source's position, which many files lack. So `fldr` and `ep` get a warning, other keys are refused, and `:per-file` allows either.
