# The league behind two gateways

**The problem.** `bench workloads/league.toml --shrink 20 --thin 100 --scale 50 --gateways 2 --hosts 1` [took 1.68 floors](work-that-grows-with-the-links.md),
where the simulator gives 1.12 at another size. This page says where the time goes. The false verdicts and the slow links [were mended later](links-that-stayed-slow.md).

## Most of it is the command line

The league's sites have eight gateways of 10 Gb/s. `--gateways 2` keeps each one's interface, so it takes away three quarters of every site's way out,
and the floor takes no account of gateways. At `--scale 50` bergen is left with 400 Mb/s for its 8.8 GB of the survey. It computes about 600 of its 4,400 chunks itself.
The other 7.6 GB need 152 s, which is 1.21 floors before the model or any partial has left.

One run each, at `--shrink 20 --thin 100 --scale 50 --gateways 2 --seed 1`. The floor is 125.3 s.

| | each gateway, Mb/s | makespan, s | floors |
| --- | --- | --- | --- |
| real processes, `--hosts 1`; right in all 20 million cells | 200 | 212.9 | 1.698 |
| simulated | 200 | 181.9 | 1.451 |
| simulated, `--gateway-mbit 800`, which gives a site what its eight had | 800 | 135.2 | 1.079 |

So the real night is **17% slower than its own simulation,** and not 50%. The goal of 10% is still missed. Other work began on the machine during the real run;
the emulator was 0.15 ms late with the mean packet. The real night with `--gateway-mbit 800` is the one that stands for the league. It [later took 1.12 floors](measurements-of-0.5.md#the-league).

**A wrong guess** was that the start or the save was slow. Every site had begun after 6.1 s, and the result was saved 0.4 s after the last chunk.
The job's report charges 45 s to the links out of bergen, 19 s to waiting for input with no link full, and 11 s to the last chunks.
Bergen sent 325 Mb/s on average, of its 400.

## What else the real run showed

What each costs by itself was not measured.

1. **Sites' leaders change all night, with no fault.** A cable is called slow below a fixed 248 Mb/s (`SLOW_CABLE` in `gateway/checkups.rs`), and here every cable has 200.
   A gateway to which everybody seems slow should accuse nobody. But the lab's cable lets a burst of 100 kB pass, so a ping of 256 KiB is probably quick on an idle cable
   and slow on a busy one. The excuse for a busy cable also needs 248 Mb/s. The logs have 45 such accusations, most of them withdrawn within a few seconds,
   and the job's notes have 24 changes of a site's leader. A cable should be judged against its site's other cables.
2. **UDP was four times taken for throttled,** with no firewall, which puts a session on TCP for 480 s. A likely cause is that a gateway's full interface drops packets
   behind 20 ms of queue, and `measure/throttle.rs` takes loss for a full buffer's only from 30 ms.
3. **The links carried 2.06 surveys,** headers and control included, where the simulator counts 1.33. The difference was not counted by kind.

## Not done

`league-spot`, `league-gathers`, `steps` and `few-rounds` have not been compared with their simulations. Links at rest carry what they did.
The [links that stayed slow for minutes](attacking-tiles-chains-and-leases.md) have not been reproduced in virtual time, and their cause is not known.
