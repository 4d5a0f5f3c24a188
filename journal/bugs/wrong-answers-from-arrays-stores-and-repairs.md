# Wrong answers and lost data around arrays, stores and repairs

All were found by testing as a user would, and all gave exit 0. Most have one cause: [objects and slabs are listed as files](../objects-and-slabs-are-files.md), but each guard
that files had gained had been written for a path on a disk, and did not follow.

| what happened | cause | the rule now |
| --- | --- | --- |
| An output replaced a block of its job's array | The guard compared listed files, and a slab is none | An array is its folder. No output may lie in it, under any name, or replace what a link there leads to. Guarding only existing blocks would not do: a new file can be a block that was absent |
| A named result replaced an input object | Objects had a guard of their own, which knew only `--output` itself | One guard, `client/replaced.rs` |
| A link to nothing read as the fill value | Every `ENOENT` meant absent | Absent means that a folder in reach lacks the name |
| Damaged blocks at an array's edge were accepted | `zarrs` decodes those in part, and then checks neither checksum nor length | Each block is decoded whole, and then cut |
| `fixedscaleoffset` gave 1756 for 1501 | The library has codecs that no feature turns off | Only listed codecs are read |
| Half a copy on one host's disk was taken for the array | Only the metadata was compared, and the first answer could settle the search | Every host is asked, and copies are compared slab by slab. The first fix forgot the search: its test passed once, and then failed 12 times in 20 |
| A glob in a store matched hidden names, in another order | A second matcher | `KeyGlob`, which a test holds to the disk's walk on 342 generated patterns |
| `--local` counted `job:x job:x` twice | Each was copied under a new name before files were compared | One check for both ways |
| Lost outputs were computed by an upgraded program, beside old ones | The register did notice, and started the job again, but the job was then only its lost chunks | Starting again drops the repair |

**Costs.** Copies of an array on several disks are decoded and hashed at submission, and a host that hangs delays that. A slab's blocks are looked at once more before it is read, so that
a host with another copy refuses while another can still be asked. An empty mount point inside an array still looks like absent blocks, to every reader.

**Records, texts and dates** are now read, by telling the library that they are raw bytes or integers (`zarr/dialect.rs`). Big-endian records are refused. With no fill value, absent records are zeros, where
the `zarr` package puts `"0"` in a field of text: the standard leaves that open.

The tests are in `jobs/arrays.rs`, `jobs/objects.rs` and `jobs/chains.rs`.
