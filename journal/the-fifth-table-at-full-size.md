# The fifth table at full size

**The questions.** What does a step's save wait for? What do bergen's slots wait for in `quick`? How long does `night` take under 0.7? Does the league save once its uploads wait their turn? Does a power cut during a large save lose anything?
One machine cannot hold these nodes, and thinning hides what grows with their number.
