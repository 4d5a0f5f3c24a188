# Tracing ranks

## The problem

Kernels' reads went through [the register](one-register-of-reads.md), and ranks' did not. The client split the command and its scripts into words, and hashed the files that they seemed to name.
A rank that put a path together read two versions of a model, and the job exited with 0.

## The choice

A node's ranks share one sandbox, which is now traced. The same code on the node judges its reads, and the same register holds them. What differs is what an attempt is.

- **A node reports neither a checkpoint nor its ranks' end before the log has admitted its reads.** The scheduler already waits for every node's report, so it needed no new rule.
  Nodes also ask after half a second and then at doubling pauses, so that a long job with two models fails in its first minute.
- **A moved stamp is a fault,** and the job restarts from its last checkpoint, which was admitted. If the bytes have changed too, the restarted ranks conflict with the register, and the job fails.
- **No version wins.** Leaving a site out would mean a new placement, and a restart that drops all checkpoints. The job fails instead, and names both sides.
- **Tracing can make a call fail,** if a signal comes whose handler lacks `SA_RESTART`. At first that was only a fault, after which nodes ran the job untraced. But a test with an interval timer
  was hit in `MPI_Finalize`, where UCX aborted, and a real job would have run twice. Giving every compiled program's handlers `SA_RESTART` was wrong: `flock -w 1` then waited for ever.
  Now the preloaded library adds the flag only when a program starts a repeating `setitimer`. Interpreters need the interruption to run a handler at all, and keep the restart.

### Links out of the job's folder

`ln -s /data/model model` is how many jobs name their data. The tracer follows a path on the host, and only the folder's server knows that link.

| option | against |
| --- | --- |
| Ask the server at every call in the folder | a trip to the site proxy for each part of each path, on the one thread that answers all the node's ranks |
| Note the target whenever a link is read | a link to a folder says nothing of which file is opened in it, and `ls -l` would count as a read |
| **Keep each thread's latest path, and resolve those when Linux asks for a link that can lead out** | Linux may no longer keep links, so the node does |

The interpreter of a script in the folder is opened by Linux without a call. It is taken from `/proc` at the process's next call.

### What would have failed ordinary jobs

- The folders above the job's own exist at home, and are made by the sandbox elsewhere. A look at one is not recorded.
- A program names the `lib` folder of the MPI with which it was built, and the loader looks whether that exists. That may differ between sites.

## What it costs

One rank opened 2,000 files, twice. These are single runs of optimised builds, on 32 cores with a load of about 150, where each traced call waits for a core twice. They show the order of the cost and no more.

| microseconds an `open`, first and second time | untraced | traced |
| --- | --- | --- |
| in a `readable` folder | 28, 38 | 673, 123 |
| the same, through a link in the job's folder | 18, 46 | 1,553, 1,055 |
| in `$TMPDIR` | 136, 20 | 582, 413 |
| in the job's folder | 1,381, 575 | 688, 303 |

A path in `$TMPDIR` was then walked four times, and is now walked twice. Reads and writes are not traced. One thread answers all of a node's ranks.

## Not done

The client still hashes the files that a job's words name. Nothing else compares a job that runs only at other sites with its user's own files.
