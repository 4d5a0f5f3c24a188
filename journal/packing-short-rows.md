# Packing short rows

## The problem

A node keeps partials in memory in pages of 256 KiB, at fixed places of the result. A window took a whole page, however short it was: 1,000 scattered windows a chunk took 3.3 GB for 1 GB of outputs.
An output with a window for each 4 KiB or less went to the disk instead. A shot's box is thousands of rows of one or two kilobytes, so real surveys took one of those two paths.

## Options

| option | verdict |
| --- | --- |
| Smaller pages for all | Not built. A row of 256 bytes still wastes most of any page that is large enough for dense outputs |
| Sparse pages on the heap | Not built. Every forked sandbox would copy the heap's page tables, which is why the pool has its own mappings |
| Two kinds of page, spread and packed | Not built. It needs four ways to combine |
| **Every page packed,** in a frame of the next power of two | Chosen. A full page is its own packed form, so there is one way to combine |

A page is filled in a full frame, and moved to a smaller one when the next page begins. The right page is added in place if the left has all its cells. Otherwise both go to a new frame.
Frames are halved as needed, and are never joined: idle ones go back to the system. A partial between nodes is now one piece a page, and its layout may have 524,288 windows in place of 4,096.

## Figures

`cargo run --release -p gridspan-storage --example absorb_speed`: one thread takes in 32 outputs of 8 MB, each a little further on than the last, and adds them up.
Room is memory over the cells' bytes.

Old and new ran in turn, three times, on an overloaded machine: the rates show only how they compare. The room is exact.

| output | GB/s before | after | room before | after |
| --- | --- | --- | --- | --- |
| one window | 1.13, 1.25, 1.33 | 1.33, 1.21, 1.31 | 1.04 | 1.01 |
| 100 rows of 80 kB | 1.05, 1.05, 1.21 | 0.94, 0.89, 0.98 | 4.26 | 1.59 |
| 5,000 rows of 1.6 kB | 0.14, 0.15, 0.15 | 0.56, 0.53, 0.62 | on disk | 1.25 |
| 30,000 rows of 256 B | 0.09, 0.10, 0.10 | 0.43, 0.45, 0.44 | on disk | 1.56 |
| 1,000 far rows of 8 kB | 0.65, 0.68, 0.83 | 0.53, 0.61, 0.55 | 33.75 | 1.03 |

Short rows are four times as fast, and "disk" was memory here. **Long rows are about a sixth slower,** since rows that are shifted against each other now go to a new frame at every combine.
That buys them 3 to 33 times less memory, so that they stay off the disk for so much longer.

## What is left

An output with over one window for 128 bytes stays a file, since the lists of windows are outside the memory budget. Taking an output in is the larger cost: it is read twice, once for its windows and once for its cells.
