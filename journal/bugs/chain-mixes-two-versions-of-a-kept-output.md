# Two wrong results in chains

Both were found by testing the first version of chains as a user would.

**A diamond mixed two versions.** A job read an intermediate job whose kernel was not repeatable, and also a second job that had been made from it. After a loss it got the first job's
new outputs beside the second's copy of the old ones. Each reader kept to the digests of its own inputs, but nothing compared what lay behind them.

Each job's description now has its **lineage**: a digest of the outputs of every intermediate job that has gone into it. The log refuses a description with two digests for one job.
Computing the second job again would spare the user a command, but it may be saved, and a saved result never changes. Outputs that come out the same have the same digest, so repeatable kernels are never refused.
Tested in `intermediate_outputs_stay_at_their_site_and_are_computed_again_if_lost`.

**`--incremental` gave an old result** after its input's job or stage had been removed and made again with other bytes. A series trusts a file's stamp, and the stamp of a held file is only its place in a list.
`--incremental` is now refused with such an input. Keying by the digests in the receipts would allow it again. Tested in `a_saved_result_is_another_jobs_input`.
