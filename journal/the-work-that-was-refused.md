# The work that CI refused

After 6ee5efc3 about 6,000 lines were added: usage, quotas, a site's policy, results as inputs, and speed work. CI refused them, because
`ranks_bring_their_own_software` failed. Their commits are lost, but their last tree is not. It is the commit dd5ad31b, which is in the history
and none of which is in the tree, since only bugs were to be fixed from then on.

## What was brought forward

| | |
| --- | --- |
| the sum of old and new reports that hid an uplink | [its page](bugs/an-uplink-is-hidden-by-a-peak-that-never-passed.md) |
| `scripts/test` runs the labs' tests from one queue | It halves the time of `make test`, which leaves room for the bugs' tests. No test was changed for it. |
| the audit's parts `upgrade`, `caches` and `odd-jobs` | They used options and inputs that 0.4 refuses. They now also demand the answer where they accepted a refusal. |

## The bugs that its checks found

Those of its own features (quotas that were passed together, ranks under a cap on cores, `usage`) are not in this tree. These are:

| bug | its test in `testing/known-bugs`, or its page in [bugs](bugs/README.md) |
| --- | --- |
| An MPI job reads a file that differs between sites, which only its input deck names, and exits with 0. | `ranks-read-different-files-behind-a-parameter-file` |
| Named folders are not compared between sites. | `folder-in-arguments-differs-between-sites` |
| A gather that lies in two files is stacked twice. | `gather-over-two-files-becomes-two-chunks` |
| `--checkpoint-on` gives exit 5 after a restart if any rank but the first printed. | `checkpoint-on-exits-5-after-a-restart` |
| A hung mount holds up a site's submissions. | `one-hosts-hung-mount-blocks-a-sites-submissions` |
| A leader with a hung disk stays if its device is busy. | `hung-folder-on-a-busy-device-keeps-the-leader` |
| UDP that is dropped or throttled stops a site. | [its page](bugs/udp-dropped-after-the-handshake-stops-a-site.md), `throttled-udp-stops-a-site` |
| With every node on one address, the first message between ranks at different sites fails the job. | `ranks-cannot-reach-each-other-on-one-loopback-address` |
| `mpirun`, killed as it tidies up, leaves its own files in the user's folder. | the audit's part `folder-changes` |
| A file of settings in the user's home, such as `~/.petscrc`, is not seen by the ranks, and nothing says so. | none yet |
| In `links_full_at_4_mbit…` a replica loses its leader for a moment, in about one run of 20. | that test |
| A straggler's chunk crosses again for a second attempt that never starts. It costs no answer. | [the cache's test](bugs/the-cache-test-counted-17-for-16.md) |
| `software::an_image_file…` failed once under load, and `caches::idle_links…` is marginal. | [their page](bugs/two-more-tests-that-fail-now-and-then.md) |
| Seed 900000186 overran the 10 s for tidying, and a replica's slow cable was not named in 30 s. `resume` of a million files was once refused. | none; they were seen only on that tree |

Its closing note also speaks of a product bug that `make test` found and that was then fixed. It does not say which, and the commit that would is lost.
