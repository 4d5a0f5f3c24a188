# An audit that demands answers

**The problem.** The audit showed that nothing wrong ends with exit 0, and little more. Under load, its judge took a refusal or a killed client as a fair answer to any job at any time.
Some forty single checks said "it fails, or else it is right". A product that refused every hard job would have passed. And most parts had not been run on 0.4.

## Telling a fair refusal from an unfair one

| option | why, or why not |
| --- | --- |
| Excuse a refusal only near a fault, by the clock | Faults are four seconds apart, and a client may wait for eight. Every refusal would be near one |
| Have clients retry until they are served | It changes the load, and hides how often they were refused |
| After the last fault, send the latest refused jobs again, and demand that they succeed | Chosen. It needs no clock, and the load during the faults is as it was |
| Where no fault takes away a majority or an input, forbid every refusal | Chosen too, for the parts with sick disks and cables. This is the one that found something |

The single checks were read against the reference, one by one. One was tightened wrongly: a kernel that fills the disk and hides it must give the right answer, it seemed. But
that kernel also exceeds its scratch limit, for which it is rightly killed.

## Checking tiles from outside

A client cannot see tiles, so two kinds of job make their faults show in the result.

- **Any regrouping.** Each chunk repeats 1,009 floats of very different sizes over a stretch of a 14 MB image. The period is prime, so no two tiles are alike. The judge needs only one period of each stretch to
  work out all of it.
- **Any mixing of two attempts.** Each attempt fills the image with one random number and its chunk's bit. Nobody can foretell the sum, but it must be the same in every cell, have every bit once, and
  be the same at every fetch.

## What it found

| what | part |
| --- | --- |
| With every node on one address, the first message between ranks at different sites failed the job. The lab's hosts have addresses of their own, so no other test saw it | `leftovers`, `operators` |
| `--checkpoint-on` gave exit 5 after a restart if any rank but the first printed | `three-replicas`, `gateways-tcp` |
| `mpirun`, killed as it tidied up, left its own files in the user's folder for good | `folder-changes` |
| A hung mount on a site's leader held up submissions until it healed, though three hosts had the file | `sick-gateways` |
| A scheduler with a hung disk led for 11 s more if its device was busy, and clients were refused after 8 | `sick-hosts` |
| Ranks that a site's cap on cores would never admit waited for ever | `policies` |
| Jobs that were submitted at once were each judged without the others, and so passed a quota together. It showed in one run of three | `quotas` |

None was a wrong result. [The audit's page](../docs/results/audit.md#the-latest-outcome) says which are still open.

A wrong guess: the first of these showed in a part that kills nodes, and was reported as a fault in restarting. The same failure at the same step, in a part before it had killed anything, showed that it needed no fault.

## What the machine's load does to it

These runs shared a machine whose load was 100 to 400 on 32 cores. Several times a sound job was still queued behind the audit's own earlier jobs when its minute was up. The limits were left as they are, so run the audit on an idle machine.
