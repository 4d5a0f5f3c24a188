# Noticing a lost neighbour

Three different things are concluded from a quiet connection, and each needs different evidence.

- **Suspected:** 700 ms and two round trips without a frame, or without an acknowledgement of ours. Traffic
  moves away, but the connections stay, so a false alarm costs only some resent segments. A member is
  unreachable only when all its links are suspected. Time in which the watcher itself did not run is not
  counted.
- **Closed:** after three times as long. TCP's waits double, so after a long cut a new connection is up
  sooner than the old one would try again.
- **Dead:** its port refuses connections and no route leads to it, or it has come back as a new process. Only
  this fails streams. A reset is not enough: a process that wakes from a pause finds that all its
  neighbours have reset it, and none of them has died.

At first only incoming frames counted. A one-way cut then took 2.0 s to notice at the end that could still
hear, because the other end's congestion window let its heartbeats through for a second. Watching
acknowledgements too halved that.

| luanda's gateway, seen from bergen (150 ms; shared machine, load 130-150, single runs) | noticed after |
| --- | ---: |
| killed | 0.12 s |
| paused | 0.98 s, 1.02 s |
| cut off one way | 1.06 s |

At those loads single links were wrongly suspected 7 and 17 times in two nights of 40 and 60 s.
