# One rule for files that must not change

## The problem

A review counted about twelve ways in which a changed input was detected. Each had its own idea of a stamp, and its own answer to `chmod`. A survey
outlasted it, while a broadcast file and any file of a `--local` job failed the job.

## The rule

`storage::stamp` has one stamp and one comparison, with three answers. An unmoved stamp is trusted where the file system shows every write. A file that was only
touched, or that cannot be watched, is compared by its bytes with what was used. A written file fails the job.

| before | now |
| --- | --- |
| four kinds of stamp: of exports, of sealed folders, of packed files and of a node's chunks | one |
| five queries that divided or hashed a file, each with a second path for the gateway's own files | one, `FileQuery`, which also serves saved results and `--local` |
| an upload was hashed twice by the client, and again by the gateway | once by each |
| `--local` hashed a file on a network disk before and after the job | once afterwards, against the chunks that it read |

## What stays apart, and why

The rule is one, but what was used is remembered in three ways, since three different parties use it.

- **A survey** is read by many hosts, so no one of them knows what was read. The partials carry the sum of their chunks' digests, and the holder [hashes it twice](a-survey-that-stamps-cannot-watch.md).
- **A broadcast file** is read by one site's gateways, so its leader keeps a checksum of each block. After a touch it reads those blocks again, and goes on under the new stamp.
- **A host's own copies** can also rot, which no stamp shows. Their seal keeps [its watch on evicted pages](a-model-that-changes-on-a-disk.md), and inotify spares it a `stat` of every file after every chunk.

## A touched broadcast file

| option | why not |
| --- | --- |
| Hash every broadcast file before its first block leaves | Every night would wait for a whole reading of the model |
| Read on after a touch, and compare digests at the end | Blocks have left by then, and a short job can be saved before the comparison |
| **Compare what has been read, before reading more** | Chosen. It costs a CRC of each block, and nothing else unless a file is touched |

On a lab, a model of 200 MB got `chmod` and `ln` as soon as its job had been submitted. Before, 4 jobs of 4 failed. Now 4 of 4 were right, and 4 of 4 still failed
when both ends of the model were overwritten and its time was put back.

The first version missed that other gateways of the site read the export too. They now send the leader each block's checksum.

A new leader does not know what the old one passed on. If the log has the file's digest, the new leader's must equal it. If it has none, a touched file still fails the job:
that takes the loss of a leader in the first seconds, and a touch as well.
