# Objects and slabs are listed as files

**The problem.** Surveys now lie in S3-compatible stores, and in Zarr or MDIO. A user had to copy objects to a disk first. With `--split file` over an array's blocks a
kernel got compressed bytes, could not tell which block it had, missed the absent ones, and got block 10 before block 2.

**The choice.** A manifest lists a site, a path, a length and a stamp. Everything after that (shares, caches, stages, `resume`, verification) asks only for a range of such a file, and
that the read fails if the stamp has moved. So the two new kinds of input got only a way to be listed and a way to be opened (`daemon/reading/assembled.rs`).

| input | path | stamp |
| --- | --- | --- |
| an object | `s3://BUCKET/KEY` | its key and ETag, which every ranged answer repeats |
| a slab of an array | `ARRAY/zarr0[10:20,0:96]` | the metadata's stamp, and each of the slab's blocks' or its absence |

**Options that were dropped.**

- *One file for a whole array,* with slabs as its ranges. Its stamp must cover every block, so each read would look at all of them, or else miss a change.
- *Sending compressed blocks, and decoding on the node.* The links would carry the array's own compression. But a chunk's length and digest would no longer be those of what its kernel reads,
  which the caches and `resume` rely on. Slabs are compressed on a full link as any chunk is. How much worse that is than the array's own codec was not measured.
- *Letting `zarrs` read the store itself.* It is handed only blocks whose stamps have just been checked, in memory. That needs neither its async nor its file system features,
  and a block behind a link is held to its own export's rules.
- *Nodes reading the store.* It would take load off the gateways, and put the credentials on the hosts that run users' programs.

**No default credentials.** `object_store` falls back to a cloud's metadata service when it has no key. `Bucket::open` cannot be called without an endpoint and a key.

**What it costs.** `zarrs` turns on `preserve_order` in `serde_json`, for the whole build, which broke a test of a report. The jobs' commands now sort their keys themselves. The two libraries bring 143 crates. Decoding holds a slab and its stored blocks in memory:
128 MiB of slabs at a time, or one larger one. No rate was measured.

**What is tested, and what is not.** `jobs/objects.rs` runs against SeaweedFS behind a proxy that throttles and restarts, and `jobs/arrays.rs` on arrays from `zarr` 3.1 and MDIO 1.1.
Untested: HTTPS, MDIO before version 1, and `output="s3://…"` and `chunk.box()` in Python.
SeaweedFS makes a missing bucket when its administrator writes to it, so that refusal is tested only for inputs.
