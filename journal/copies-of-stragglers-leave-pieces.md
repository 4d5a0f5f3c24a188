# Copies of stragglers leave pieces

**The problem.** On separate machines a step of `inversion` took 5 to 70 s from its last chunk to saved, for a result of 0.2 GB ([the table](the-second-table-at-full-size.md)). The simulator took 1 to 7 s.

## How the cause was found

The link samples in two slow steps' reports show luanda's links out full from the last chunks on, for 70 s. That is about 170 partials, where its share needs a few dozen. The other links were mostly idle.

**My wrong guesses** were moves, early saves and combines that come late on crowded machines. The job's log had only eight moves to or from luanda. A list of each upload's reason, in the simulator and in an overloaded lab, had few early saves and no late combine.

What did follow the save was the number of extra attempts: 54 in a step that saved in 5.5 s, and 203 in the next, which took 70. Only 7 of those ran at luanda, whose slots are the slowest.
When another site finishes one of luanda's chunks, the block around it can no longer be added up there. It leaves as a partial for each halving of a round: about nine, of 16 MB each, or 4 s of luanda's links.
The scheduler priced those pieces only for jobs of a few rounds whose costs are known. For all others a copy that gained one second was made, and so was the next.

Making 30% of luanda's nodes three times as slow at 40 s reproduces it in the simulator: 21 repeated chunks, and a save of 36 s. **That the real steps had this cause is an inference,** since their uploads were not logged. They are now.

## Options

Simulated seconds of `inversion --thin 3`, first step, seed 0. In brackets is the time from the last chunk to saved.

| | 30% of luanda 3 times as slow, at 40 s | 10% 6 times, at 35 s | all of it 40 times, at 40 s |
| --- | ---: | ---: | ---: |
| no price, as before | 93.8 (35.6) | 68.8 (14.3) | 60.9 |
| the price of known costs, which counts the copies that are still running | 67.6 (0.7) | 60.9 (2.5) | |
| each copy's pieces join a queue on the site's links | 65.4 (1.9) | 59.4 (1.0) | |
| the same, and they leave only once the copy has ended | 65.0 (1.6) | 59.4 (1.0) | |
| **the same, but at most the pieces that copying all its stragglers would leave** | **65.0 (1.6)** | **59.4 (1.0)** | **70.3** |

Without the last row's bound, a site whose nodes all hang would be charged 4 s for each of its chunks, although a stretch that is copied whole leaves no pieces. That is reasoned, and was not run.

**The price:** a site that all but stops is relieved 9 s later. No recorded ratio moved. Nothing here has run on real processes.

## What is left

- A site that finishes its own attempt just after the copy still sends pieces, because it stops adding around any chunk that a replica has. It could add through its own output.
- When overloaded sites' paces swing, the plan shreds their shares in the first half of a step. Those pieces cross in time, but double the partials.
