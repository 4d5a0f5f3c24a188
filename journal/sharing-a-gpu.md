# Sharing a GPU

A long-lived kernel gave up its slot between chunks but kept the card's memory, so another user's chunk was given the card and ran out. Now a card's memory
is claimed apart from the slot, and is given back only when the sandbox's last process has ended. A kernel that needs it stops idle ones and waits. The wait matters
for abandoned chunks too, whose slot is free before their process is dead.

For sharing, an operator's `chunks_per_gpu` would have been three lines. But only the user knows how much memory a chunk needs, so it is `--gpus 0.25`, as in Ray and HyperQueue.
A part is rounded up to one that fills a card evenly: the scheduler only adds parts up, and would put five chunks of 0.4 on two cards.
