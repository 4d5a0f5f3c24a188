# A broadcast travels on many trees

On `halvard.toml` luanda's best link is 100 Mb/s and its five together are 300. One tree can never
beat the first figure. Both ways were built behind one interface; commit `3e13ba1` has the two, and
moving `#[default]` in `broadcast::Strategy` chooses.

| | one widest tree | many trees |
| --- | ---: | ---: |
| virtual time, 100 MB: oslo, aberdeen, delft, halifax, luanda | 0.81, 0.83, 0.85, 2.14, 8.24 s | 0.46, 0.54, 0.57, 1.10, 2.88 s |
| lab, `MPI_Bcast` of 200 MB, 60 ranks in site order | 16.78, 16.73, 16.70 s | 6.34, 6.40, 6.57 s |
| the same, round-robin | 16.69, 16.82, 17.10 s | 7.17, 7.25, 7.07 s |
| most bytes into a site, over the size | 1.017 | 1.044 |
| lab, night over its floor, shrink 100, thin 50, alternately | 1.126, 1.333, 1.281 | 1.123, 1.125, 1.246 |
| simulator, shrink 20, thin 10: night | 1.060 | 1.044 |
| link-drop, uplinks, wide-aperture | 1.076, 1.036, 1.123 | 1.072, 1.035, 1.109 |
| leader-death, bad-night | 1.061, 1.227 | 1.052, 1.282 |

The lab's machine was shared, at a load of 120 or more on 32 cores, so its nights differ by more
noise than signal. The simulator's are one seed each, and bad-night's tail depends on where its hot
chunks fall rather than on the model. Many trees win by 2.5 times for a broadcast, and by about 1.5%
of a night. The single tree was removed.

## What it took

- **The origin deals out distinct pieces, unasked, and announces nothing until all have left.** So
  no two sites ask it for the same piece while its links are the bottleneck, and no piece that is
  already on its way is asked for elsewhere.
- **A slow link is not asked near the end**, when faster ones could bring all that is left sooner.
- **Windows.** The first were 1.25 round trips plus 40 ms. On a busy machine the hops from rank to
  node to gateway add to the round trip, so they became 1.5 plus 80 ms. In virtual time that moved
  luanda's 200 MB not at all (5.56 s) and its 8 MB from 0.47 to 0.55 s. On the shared lab the gain
  was lost in the noise.
- **Duplicates.** I first allowed a fixed 3% of pieces to be asked for twice, to stay under 1.05.
  With the wider windows, the test in which a link falls from 100 to 1 Mb/s unnoticed went from 3.9 s
  to 31.6 s: that link's window no longer fitted in the allowance. Exempting pieces that are a second
  overdue gave 5.3 s, because the collapsed link was still asked for a new piece whenever it delivered
  one. Asking nothing of a link that is late with most of its pieces gave 3.7 s, and 1.033 copies.
  The allowance is now 2%, since headers and the daemons' own traffic take 1.7%.

Unexplained: on the shared lab, 200 MB to 60 ranks takes either about 6.0 or about 7.2 s. I blamed
the round-robin order, which always ran second, until a second pair of jobs came out the other way.

The price: when a host stalls for over a second, 1.05 gives way to finishing. At a load of 690 one
site took in 1.068 times the size, presumably for that reason.
