# A stage that loses copies

**The problem.** A named stage lay in the cache, and was treated like the copies around it. A failed read or a damaged index deleted it, and a holder that came back with empty disks never got it again.
So two faults a week apart destroyed it.

In each table only the last option was kept. The others fail by argument.

## Knowing what a disk has

| option | against |
| --- | --- |
| Read the one log beyond damage | The damaged record's output is still lost |
| Keep every object that no record names | Nothing ever says that it may go |
| A file or a link for each output | One more inode and sync for each |
| **A second log, of kept outputs only** | Their records are synced one at a time |

## Making a copy again

| option | against |
| --- | --- |
| Run the stage's job again, as for `--intermediate` | The files may have changed or gone, which is what a stage is for |
| Keep what a job reads from another holder | Restores only the chunks that happen to run there, and nothing between jobs |
| The sound holder compares and pushes | Lists of outputs cross the links, and two sound holders push the same bytes |
| Each holder pulls, and holders remind each other | This was built first. It takes a message for each stage and pair of holders, and nobody can list the stages of a site that is down |
| **Each holder asks the log for its stages, and pulls** | An index of stages on the log's thread |

An output is fetched once two looks, 10 s apart, have missed it, at background priority. A round of fetches ends at the next look, so a host that was only away stops the copying by coming back.
What was copied meanwhile stays until the stage is removed.

## Not done

A stage's holders never change, so a site that is gone for good leaves one copy fewer. Rot is found only when an output is read. No rate has been measured.
