# Where the last tenth goes

All figures are simulated, over the floor, with seed 0 unless said otherwise.
The changes for `long-shots` and `big-image` were kept.

**The problem.** Nine nights missed their goals, and `long-shots` had gone from 1.038 to 1.051. Each was read with `night --timeline`, which now lists the last partials.

| night | ratio | where the time goes |
| --- | ---: | --- |
| `league --shrink 10 --thin 20` | 1.067 | It meets its goal. The 1.12 on record was of an earlier build |
| `league-spot`, the same | 1.207 | Slots fill for 25 s and drain for 40, of 322. 560 chunks of 20,000 are computed again |
| `bad-night --thin 5` | 1.127 | Once delft is lost, luanda's links feed half of its slots. The other sites are 95% busy |
| `dense --thin 10` | 1.105 | Bergen's links are 95% full. The last chunks drain for 50 s, and the save takes 9 |
| `big-image --thin 4` | 1.193 | Luanda sends three wide partials only at 1,173 s, and they take until 1,538 |
| `gradient --thin 4`, third run | 1.237 | Sites wait 6 to 24 s for their windows of the model, which all leave bergen. Luanda's last partial takes 20 s |
| `steps`, second step | 1.286 | Slots drain for 10 s. Oslo then combines for 3 s |
| `few-shots --shrink 20`, third run | 1.754 | Two sites get nothing, since the plan finds smaller blocks too costly |

## `long-shots`: copies took the last round's slots

Its seeds fall in two groups, near 1.04 and near 1.08. The night has just as many starts as chunks. Luanda has ended nothing when the others begin their second round,
so its chunks are guessed to need as long again, and are copied. A copy takes a slot to which the plan was about to move a chunk, and that chunk ends on halifax, 3 s late.

| `--shrink 50 --thin 10`, twelve seeds | mean | worst |
| --- | ---: | ---: |
| before | 1.056 | 1.087 |
| an untimed site's chunk must outlast the plan by half | 1.056 | 1.087 |
| each site keeps slots for its planned share | 1.042 | 1.073 |
| **no copy from an untimed site while the plan has chunks to place, unless it may hang** | 1.039 | 1.047 |

## `big-image`: partials waited for the finale

A wide partial left early only once its sibling needed half of the time that was left. If the sibling holds the site's finale, that comes near the end, and the partial goes by itself all the same.
Sending it at once gives 1.166 for 1.193 at `--thin 4`, and 1.157 for 1.165 at `--thin 20`.

## What lost

These are behind `K_` variables on the branch `trials-for-partials`.

| option | measured | why not |
| --- | --- | --- |
| Combine on the node that holds the next waiting partial up the tree, so that the last combine fetches less | later steps of `steps`: 1.286 and 1.268 became 1.282 and 1.265. Dense 20 GB at `--shrink 10`: 1.444 to 1.433 | I had expected 0.03. A combine would also depend on a node that holds no part of it |
| Replicas' background traffic keeps to direct links | `dense` 1.105 to 1.100; `big-image --thin 20` 1.157 to 1.159 | Fewer partials get their second copies |
| The same, and tiles yield until 97% of the chunks are in | `dense` 1.097 | The same |
| Tiles yield only until half are in | `big-image --thin 20` 1.157 to 1.173 | Slower |
| Listed plans count four partials at once, and half of each site's queue | `few-shots`, third run, two seeds: 1.755 to 1.675. `steps --thin 10`, second step: 1.235 to 1.246 | `steps` gets slower |
| Six at once, and 0.3 of the queue | `few-shots` 1.644. Twelve fresh nights: a mean of 1.561 for 1.564 | 1,487 partials in place of 235, and six times the bytes on the links |
