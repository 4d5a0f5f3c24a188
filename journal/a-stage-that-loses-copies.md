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

An output is fetched at background priority, and while a gateway is away only after 20 s. A round of fetches ends at the next look, so a host that was only away stops the copying by coming back.
What was copied meanwhile is then dropped.

## Letting a gateway go

| option | against |
| --- | --- |
| Look, and dismiss if another holder is whole | Two commands each see the other's copy, and a stage with one copy could never change gateways |
| Have the gateway hand over what it has | A dead one hands over nothing |
| **Mark it as leaving in the membership, and wait until its site is whole without it** | It needs the log. At first the mark could not be taken back, which left two sites that were dismissed at once unable to hold anything. A dismissal that fails now removes it |

## A holder that is down while the stage is made

| option | against |
| --- | --- |
| Go on without it, and let it catch up | The log would call a stage done that has one copy |
| **Give the slots back, and fetch nothing meanwhile** | The sound holder waits too |

## A gateway that leaves while the stage is made

| option | against |
| --- | --- |
| Wait until the stage is finished | It may be waiting for nodes, or be cancelled and resumed next week |
| Make the lost chunks again | The job's saved receipts would have to be taken back |
| **Have the gateways list what they have, and copy that as part of the dismissal's count** | Nobody knows what a dead gateway had |

## Replacing a holder

| option | against |
| --- | --- |
| The log chooses a new holder | It knows neither the membership nor the user's `--sites`, and every open job has a copy of the old list, by which it would call the stage lost |
| **The stage notes its reserves in order, and everybody takes the first that are not dismissed** | A site that joins later is never chosen, and a reserve's room is not looked at beforehand |

## A reserve without room

| option | against |
| --- | --- |
| Look at the reserves' room when the stage is made | It may be a year until one is needed |
| Take it off the list | It may have chunks that a holder has lost since, and would clear them |
| **It says so in the log, stays listed, and fills no place** | If it finds room later, the stage has a copy too many |

## Not done

A holder reads 16 MiB of each stage every 10 s, so rot in a terabyte can go unseen for a week. No rate has been measured.
