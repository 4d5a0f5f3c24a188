# Failing fast

## The problem

Shots of 6 s that all ended in `exit 1` failed their job after 37 to 55 s and 65 to 90 attempts, on twelve slots. Meanwhile progress said that no site had a node for it, and never showed the error.
The table of blame asks for three failures of one chunk at a site, and then for the other sites' word. That is right for one bad chunk, and each step takes a shot's time.

## When to stop

| option | shots' time | verdict |
| --- | --- | --- |
| At the first failure | 1 | One bad node would fail every job. It is `--max-failures 1` |
| Sites give a chunk up after one failure, and the table goes on as before | 2 to 3 (derived) | The trial waits for a slot behind the retries |
| **When no chunk has succeeded, and each site that can run the job has failed all its first attempts** | 1 | Chosen |

One attempt that is still running on a node that has not failed keeps the job alive, and so does a site that is away or lent to ranks. Failures of under 3 s are left to the table, since retries then cost seconds.

With fewer chunks than slots, some sites have no first round, so each is given one failed chunk. I expected two rounds there. In the simulator four chunks on twelve nodes were still running after two,
since a chunk that moves to a fresh node at another site counts as a first attempt. Counting only the attempts that began before a site's first failure would mend that, but then a bad node that fails
before its neighbours have the job's files would speak for the site. So such jobs take up to three rounds.

## Hung, or costly

[An earlier page](bugs/failures-before-any-chunk-has-succeeded.partly.md) showed that no deadline can tell the two apart, and that still holds. What was missing is other evidence: a kernel that is deadlocked uses no processor.
The node already looked at that time every 2 s. It now tells its leader of a kernel that has used under 0.2% of a core for 30 s, and the scheduler condemns a chunk that has been so for its whole allowance at two sites.
A chunk that computes is only named. So an endless loop still needs `--chunk-timeout`, and so does a kernel with a GPU, which may rightly leave its core idle.
At first a minute of idleness was enough. An independent test then had a sound chunk that slept for 140 s condemned, even under `--chunk-timeout 10m`. So a chunk that has failed nowhere now gets 15 minutes, and a timeout replaces the rule.
The price is that a real deadlock holds its job for those 15 minutes, although it is named after one. A sound kernel that waits for longer still needs the option.

My first allowance was the table's own, 64 times the fastest site's pace. It was never reached: a site's pace rises with the age of its running chunks, and stood at 198 s after 200 s, for chunks of 0.5 s.
The allowance now comes from finished chunks alone.

## Results

In a lab of three sites with four slots each. The first row is from a quiet machine, with one run before and three after. The others are one run on a busy one.

| | before | after |
| --- | --- | --- |
| 120 shots of 6 s that fail in their last line | 53.8 s, 90 attempts | 6.4 to 6.5 s, or 1.1 shots' time; 24 attempts, of which 12 had only begun |
| one of 24 short chunks sleeps for ever | not run; it had no end | condemned after 66 s, by name |
| one of 24 short chunks computes for 90 s | | named as overdue at three sites, and done |
