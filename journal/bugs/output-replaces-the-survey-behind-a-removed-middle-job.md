# An output replaced the survey behind a removed job

**Found by** an independent test of the clients.

**Seen.** After `remove b`, `fetch c -o survey` replaced the input of `a`, in the chain a, b, c.

**Cause.** The guard followed a chain by looking each job up, so a removed job ended the search.

**Fix.** As a job is removed, the catalog hands its list of inputs, its files and its own sources to the jobs that read it. A list of all ancestors in each description was rejected: a loop of thousands of jobs would make the log grow with their square, and a removed first job's files would still be forgotten. A job remembers the earliest 64 lists and files, and not what a removed job's kernels read that its command did not name.

**Test.** `an_output_spares_the_files_behind_the_removed_jobs_of_a_chain`.

**Cost.** Up to 2 kB for each removed job with an input of its own, in each of its readers.
