# Refused, or unknown: what a client may say, and how soon

**The problem.** Exit code 3 promises that nothing was submitted, and must come within 10 s. Code 4 is
allowed only once a proposal may have left. A client talks to a gateway, which talks to a scheduler in
another country, and either may be frozen, which looks like slowness. And every round trip before the
job is committed is added to the night.

**Options**

1. *One request: "confirm, then propose".* One round trip fewer. But silence after sending it proves
   nothing, so every cut-off client would have to say 4.
2. *Confirm first, then inspect the inputs, then submit.* Honest, with everything in a row.
3. *Confirm while the inputs are inspected and files uploaded, then submit* (chosen). Everything before
   the last step changes nothing, so any failure there is a 3. Once the submission has been written to
   a gateway, only that gateway's word can clear it; silence marks the call, and from then on it ends
   in success or 4, whatever later attempts are told. A confirmation older than a second is repeated,
   or a partition during a long upload would turn a 3 into a 4.

Only the third was built. On `halvard.toml` from bergen, with the scheduler at aberdeen, nine runs each,
from starting the process to its exit, on a machine shared with others (load about 110 on 32 cores):

| command | least | median | most |
| --- | ---: | ---: | ---: |
| `status`: one confirmed question | 51 ms | 61 ms | 64 ms |
| `submit` | 98 ms | 103 ms | 127 ms |
| `submit --id`, which also looks for the job | 104 ms | 111 ms | 155 ms |
| `submit` with a 1 MB file to upload | 112 ms | 138 ms | 2,781 ms |

So the honest answer costs one question, about 50 ms, and the search and the upload hide behind it. The
one slow upload was not explained.

**Slow or frozen.** Scanning a large survey may take minutes, so no deadline fits an answer. Gateways
and nodes instead send a heartbeat four times a second while they work, and 2 s of silence moves the
client on. Dialling races the gateways 100 ms apart, since a frozen one still accepts a connection.
Patience is 8 s: more than the 6 s in which all leaders must be replaced, and less than the 10 s.

**A wrong first design** had `wait` ask again whenever a held-back answer came. A job that ended between
two questions would have been reported a round trip late. The scheduler now pushes progress and the
end down one stream.

**Attaching.** An id that exists is attached to without comparing the options. Comparing needs the
inputs, and a retry must work when they are out of reach. The client says that it attached.
