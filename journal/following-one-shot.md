# Following one shot

## The problem

A bad shot was "chunk 137", and nothing said which gather of which file that was. A running shot had no log. A job's record holds a few hundred notes,
so of 2,000 shots' warnings 1,700 were dropped without a word.

## The shot's name

Keys in the manifest would cost every job bytes for each chunk, and would end its runs of equal chunks. Instead the node reads the key from the chunk's
first trace, which it has anyway. So a kernel's failures and messages are named there. The scheduler's own sentences, such as the list of skipped chunks,
still give only numbers.

## The log

| option | why not |
| --- | --- |
| in the job's record | the replicas' log would grow with every kernel's chatter |
| on the node, fetched when asked for | the node of a bad shot is the one most likely to be gone |
| **sent to the site's leader every 2 s** | chosen |

Each message has the attempt's last 32 KiB and replaces the one before. So a lost message or a new leader needs no handling. A kernel that prints nothing
costs nothing. The logs go when a gateway restarts, since a chunk can always be run again.

## `debug`

The script is written from the command that the executor would really start, so the two cannot drift apart. The export's host checks the read as it does
a job's, for the site that the user works from.
