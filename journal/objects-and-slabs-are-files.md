# Objects and slabs are listed as files

## The problem

Surveys lie in S3-compatible stores, and in Zarr or MDIO. Through a mount, a job on 600 MB took 12 times one direct pass, and read the store 5.3 times. A glob over an array's blocks ended with exit 0,
with block 10 before block 2 and dead shots missing. ba894a9f had a first design, which never landed. This is that design, held against what the libraries' sources and the specifications say is easy to get wrong.

## The choice

A manifest lists a site, a path, a length and a stamp. Caches, stages, `resume` and verification ask only for a range of such a file, and that the read fails if the stamp has moved. So the two new kinds of input got only a way to be listed and a way to be opened, in `runtime/sources`.

| input | path | stamp |
| --- | --- | --- |
| an object | `s3://BUCKET/KEY` | its key and ETag |
| a slab | `ARRAY/zarr0[10:20,0:96]` | the metadata's stamp, and each block's or its absence |

Each answer of the store repeats the ETag, and is compared with the stamp. `If-Match` would need the whole tag in the manifest, and proves no more. `zarrs` never sees the store: it is handed whole blocks whose stamps have been checked.
So a shard's index and bytes are of one version, and a block that has vanished changes the stamp, where the stock adapter would give the fill value.

## Reading each byte once

A split by trace headers must see every header before the job starts, and a header comes every few kilobytes. The first design read the object for that, and again for the chunks.

| option | reads | why, or why not |
| --- | --- | --- |
| ask for the headers alone | 1.04 | 102,400 requests for 600 MB |
| find gathers by bisection | about 1 | a guess would decide what a chunk is |
| **keep a copy while scanning** | 1.00 | chosen. It costs a write to the gateway's disk, and the job still starts only after the scan |

Only the last was built. The copy is at one gateway, which all of them find by hashing the stamp, so a survey of many objects is spread over them. Where no copy is, any gateway reads.
A copy that has served nobody makes way for no other, or a survey of terabytes would all pass through the disk in vain. So what exceeds a quarter of the gateways' disks is read twice, by the first job only.
The first design also fetched the file's leading headers again for each chunk, asked for each block's tag by itself, and downloaded a whole survey before a local job. None of those is left.

## No other credentials

With no key, `object_store` asks a cloud's metadata service. Here it is always given a fixed credential, and an HTTP client of our own that refuses any origin but the endpoint's, follows no redirection and uses no proxy.
The second guard would hold even if the library changed. The tests of both use only listeners of their own.

## Results

- **Nothing is replaced in a store.** The library can make only a single `put` conditional, so our HTTP client adds `If-None-Match` to the end of an upload in parts. The name is also looked at just before, for stores that ignore the condition.
  A manifest beside a digest's name would be safe on every store, but no reader would open the result. After a refusal the object is hashed, since a repeated request finds its own work.
- **A `.zarr` is a group,** though `zarr.open(path)[:]` would be shorter for an array: xarray and MDIO open only groups. Its blocks are stretches of the row-major stream, so one is in memory. Cubes would suit slicing better, and need a whole layer of them.
- **In a store no block is replaced or removed.** Of two writers at once, at most one can then finish. Cleaning up after a failure was dropped, since another writer of the same result may be relying on those blocks.
- **Boxes become windows on the node,** in one more copy of the output. The partials' code knows nothing of them.

## What it costs

The two libraries bring about 140 crates. `zarrs` turns on `preserve_order` in `serde_json` for the whole build, so the jobs' commands sort their keys themselves. Slabs cross the links decoded, and are compressed there only as any chunk is.

## Not tried

HTTPS, any store but SeaweedFS, and an upload above a few gigabytes: for terabytes only the parts' sizes are tested. An `.npy` is fetched in order, and begins again after a kill, where a bare file goes on.

No time has been measured, since the machine was too busy. `scripts/time-stores` is written for that, and has not been run. The test counts the bytes of a small SEG-Y object, which are read exactly once.
