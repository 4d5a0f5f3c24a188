# Collectives are planned from agreed measurements

**The problem.** Two fixed sizes chose the algorithms. Up to 512 KiB every site sent everything to every other, and above it a
broadcast was pulled and a reduction went to owners. On 24 sites an Allreduce of 500 KB took 8.5 s and one of 600 KB 1.36. Four more bytes
took a broadcast on halvard from 0.12 to 0.47 s. On the ring an Allreduce of 100 MB took 20.5 s against a bound of 5.5, and a linear
program showed that owners cannot beat 17.8 there.
