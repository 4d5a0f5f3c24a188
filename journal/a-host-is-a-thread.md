# In the lab, a host is a thread

The lab must start 3,000 processes on about 50 hosts in seconds, hide each host's files from the others,
work without root, and leave nothing behind whatever dies first.

- **Not chosen: `ip netns` and an `nsenter` for each process.** Named namespaces need root and outlive a
  crash, and each start would cost a second exec.
- **Not chosen: an agent process on each host.** It needs a protocol of its own for starts and deaths.
- **Chosen:** on Linux, namespaces and capabilities belong to threads. One thread of the supervisor
  unshares them for each host, and whatever it spawns is on that host, yet is the supervisor's own child.

The supervisor is the first process of a process namespace, so its death ends everything, and the
kernel removes the networks and mounts. `down` is one SIGKILL, a wait on a lock and a deletion. A test
or a benchmark holds a pipe to it, and the lab deletes itself when that closes.

Hiding folders with mounts is not enough: `/proc/PID/root` of any other host's process would show its
disk. So each host has its own process table too, and a test looks for files that way. Each table starts at a
random id, as a precaution: hosts share `/tmp`, where programs name files after their ids.

Measured on a shared 32-core machine at a load of 45: the bare network comes up in 0.5-1.2 s; 3,000 nodes
are ready in 8.1 s, and 300 in 8.4 s, so the time is the election's and the link probes', not the
processes'. Killing a site of 753 processes takes 0.1 s, and `down` 0.8 s.

The state of every link and process is derived from the set of events in force, and never undone step
by step. Overlapping events therefore end in any order, and the floor uses the same function for links.
