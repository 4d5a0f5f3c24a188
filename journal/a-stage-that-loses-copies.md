# A stage that loses copies

**The problem.** A holder that came back with empty disks never got the stage again, so two faults a week apart destroyed it. A job on a stage with no copy then waited for ever.
And `--local` asked only one holder. Three scripts showed these.

## Making the copy again

Only the last option was built. The others fail by argument.

| option | against |
| --- | --- |
| Run the stage's job again, as for `--intermediate` | The files may have changed or gone, which is what a stage is for |
| Keep what a job reads from another holder | Restores only the chunks that happen to run there, and nothing between jobs |
| The sound holder compares and pushes | Lists of outputs cross the links, and two sound holders push the same bytes |
| Each site asks the log for its stages | A new query, and an index of ended jobs by site, on the log's thread |
| **Each holder compares its own cache with the receipts, and pulls** | An emptied site knows of no stage, so holders remind each other every 10 s |

A reminder is only a hint: the site looks the stage up in the log. An output is fetched once two looks, 10 s apart, have missed it, at background priority. A round of fetches ends at the next look,
so a host that was only away stops the copying by coming back. What was copied meanwhile stays, as a second copy, until the stage is removed.

## Giving up

A fetch that fails cannot tell a lost copy from a holder that is away. So after 15 s the reader asks every holder about one output, and a site says that it lacks it only if all its gateways and
all its cache nodes in touch have answered. A site that is out of reach is awaited, and one that has been dismissed is not.

No gateway knows of a cache node that is down. Failing at once would therefore fail jobs after a power cut, whenever gateways boot before nodes. A flag in each receipt for "a node has it" would
be wrong after a copy has been made again. So the job fails after five minutes of such answers, and `status` says so meanwhile. Its work is kept.

## Not done

A stage's holders never change, so a site that is gone for good leaves one copy fewer. Rot is found only when an output is read. Only stages of a few bytes have been restored, and no rate has been measured.
