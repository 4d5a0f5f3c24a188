# Saying what a job waits for

A first job showed `0 of 48 chunks` for ten seconds with no reason, while its 800 MB environment travelled.

A site's leader now adds to its report the largest file that it lacks, for as long as no host has the job's files. The client says the same of its own packing, listing and sending, once a submission has taken a second. Where standard error is no terminal it tells only of large files, so that a refusal stays one line.

- **It is not `waiting_for`.** That field raises the watchdog's alarm, withdraws the forecast, and makes the scheduler judge sites. A file that is moving is no trouble, so it has a field of its own, which nothing decides by.
- **The rate is of the last ten seconds.** A mean since the start would hide a link that has stopped.
- **Only the way to a site is counted.** From there to the hosts, and while they unpack, progress says so without bytes. Python's bar shows nothing until the submission has returned.
