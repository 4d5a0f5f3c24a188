# The second table at full size

**The questions.** Does `inversion` leave its [6.5 floors](where-the-time-goes-at-full-size.md) once hosts trade tiles among themselves, and what does it wait for then? And does `offsets` save its result while it computes?
One machine cannot say: it holds a fifth of the nodes, and thinning hides all that grows with their number.

**The smallest clusters that answer them.** Seven machines with two cores each try the scripts. The 3,000 nodes need 35 machines' memory. To compare with the first table, the gateways, log hosts and store hosts stay as they were.
