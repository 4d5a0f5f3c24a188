# Flows on the log's thread

**The problem.** The thread that runs the scheduler also sends the log's heartbeats. At 48 sites one of its steps took over a second, and an
election needs 0.4 s of silence. Most of it was a dense maximum flow, whose graph was built anew for every pair of sites.

**Options.** Keeping flows for each version of the network gains little, since every measurement makes a new version. Asking the planner's
thread for them would make backups wait for an answer. Neither was built. Instead the links are indexed once for each plan or round of backups,
and Dinitz's algorithm fills all routes of one length at once. A test compares it with every cut of small networks.

Profiles at 64 sites then showed three more costs that grew with the square of the sites or faster, and those are gone too: settling the ledger
after each report, finding the sites that have a straggler, and scanning all links for each site in a widest tree or a list of providers.
No decision changes: the four recorded ratios that were measured again are the same. The changes were not timed singly.

**What is left.** The reducer scans all links for each partial that it may copy, the log works out all round trips at each tick, and a job's
ending is encoded in one step.
