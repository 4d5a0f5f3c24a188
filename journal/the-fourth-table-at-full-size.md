# The fourth table at full size

**The questions.** Does the league, with boxes, finish on 12,000 nodes, and what binds it? Does remembering each file's hosts mend `quick`? Does keeping results off the survey's links mend `offsets`, and what does a lost site cost now?
One machine cannot hold these nodes, and thinning hides what grows with their number.
