# The closing check

**Problem** The register compared a path only if two reports named it. A file that one chunk reads, such as a shot's own table, could differ between sites or change under the job, with exit 0.

**Design** Once all chunks are computed, the scheduler asks the submitter's site to hold the register against its nodes (`scheduler/closing.rs`).
The site's leader asks one host, and further ones only about what that one does not have as the work found it. What no host has goes to the log as an ordinary report, so the usual ruling applies:
the job starts again without the site that differs, or fails by the file's name. If the submitter's site is away, has no node or lacks some of the files, the sites that computed are asked too.
Nothing new is stored. A new scheduler asks again.

| not chosen | why |
| --- | --- |
| Ask the submitter's site at each report | Every chunk with a table of its own would wait for a round trip, and for that site to be in touch. It would not show a later change either. |
| Ask every node | Each would read every table. |
| Log the answer | It costs every job a further commit, and saves only a repeated question after an election. |
| Ask a submitter's site that `--sites` leaves out | A job that was sent to the site which has the right file would fail for a namesake at home. That site still settles a conflict between those that computed. |
| Save the job if no node answers | That would let "not known" pass. It waits, and `status` says why. |

A restart by this check keeps all that the submitter's site has read as settled. Otherwise a site with a stale folder could start the job again for each of its tables.

**Cost** A directive, two round trips from the site to the scheduler, and one host's reading of all the data that the job has read from outside. Digests of programs are remembered.
A job is spared if its own site has reported every compared path, and it either has one chunk or has found nothing outside the system's folders. A difference that only this check finds costs the whole job again. None of this has been timed.

**Left** The system's files, `per_site` files and builds under `--site-builds` are looked at only by the attempts that use them. The ranks of `mpirun` are only held against the user's machine, and a preview [by its client](bugs/preview-mixes-shots-own-tables-of-two-sites.md). A lease's step that needs the check becomes a job.
A file that is changed after its only reader has ended, and put back before the check, is not seen; that mixes nothing.
