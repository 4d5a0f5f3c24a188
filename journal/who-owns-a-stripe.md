# Who owns a stripe of a reduction, and how values get there

On `halvard.toml` an all-reduce of 200 MB cannot beat 5.33 s, because luanda must send it all and
receive it all at 300 Mb/s each way. Every stripe that luanda owned would add to both.

A small linear program picks the owners' shares so that the busiest link ends soonest. It gives
luanda nothing, delft a third and the others a sixth each, which is luanda's links in proportion. One
leader solves it for every 64 MB and tells the rest, so sites agree although their measurements differ.

With those shares the direct links alone reach the floor, so I expected direct streams to beat the
fabric's relaying. Six ranks, one a site, 200 MB, two runs each, on a shared machine:

| stripes and window | relays allowed | direct links only |
| --- | ---: | ---: |
| 1 MB, 48 MB | 9.6, 8.0 s | 7.2, 7.3 s |
| 256 KB, 128 MB | 7.7, 8.1 s | 8.0, 7.5 s |
| 256 KB, 64 MB, results on their own stream, lab given CPU priority | 6.07, 6.51 s | 6.48, 6.12 s |
| the same, one owner (aberdeen) | 6.39, 6.51 s | |
| the same, equal shares among the four near sites | 6.34, 6.36 s | |

Only the last three rows compare well. Without priority the third row's settings took 11 to 19 s at a
load of 200, and I spent ten minutes tuning windows against what was mostly the emulator and the
gateways waiting for cores.

- A trace did show one real fault: results shared a stream with values, and the first reached some
  sites after 2.2 s, behind a whole window. They now have their own stream. That change was not timed
  apart from the priority.
- With relays the shares hardly matter, so long as the poorest site owns nothing.
- Direct links gain nothing, and trust the measurements: a 50 Mb/s link was once believed to carry
  73. They would also leave a window stuck on a link that collapses. So values may take any route.

## Within the site

With 60 ranks the all-reduce took 9 to 12 s at a load of 140 (stripes of 1 MB), and 9 to 15 s at 600
(512 KB, with priority), while a reduce took 6. Every rank sent one stripe up and then waited for one
to come down, so each stripe paid for the whole way up and down the tree, in wake-ups. Going up and
down eight stripes of 1 MB at a time gave 6.3 to 7.4 s, at a load of 400 with priority.
