# Open MPI's communicators in two wide-area steps

**The problem.** One crossing takes 75 ms. At 60 ranks a duplicate took 0.67 s, and a window made, fenced twice and freed 1.97 s.
Open MPI agrees on a communicator's number in three all-reduces, each by an algorithm that crosses the wide area several times.

| way | crossings for a split | why not |
| --- | ---: | --- |
| gather the colours in two tiers, then `MPI_Comm_create` | 1 + the vendor's | built: 0.75 s. It is what MPICH gets |
| also give Open MPI our all-reduce, as a collective component would | 4 | 0.3 s at best; and a component must be compiled for each version's inner headers |
| communicators made ahead of time | 0 | only for duplicates |
| communicators of our own over the vendor's world | 1 | every MPI call would have to translate ranks and tags |
| let Open MPI number it alone, then change the number | 2 | chosen: 0.17 s |

Each rank reserves up to 64 free numbers, and offers them along with its colour. The lowest that all offer wins. If there is none, a
second try starts from the highest offer, and then the vendor's way is used. Open MPI's own steps run over `MPI_COMM_SELF`.

**Finding the fields.** The number and the table of collectives lie at places that depend on the version and its options. `MPI_Init`
reserves the low numbers, duplicates `MPI_COMM_SELF`, and watches which words change. All ranks then agree that they have found them, since a
library that binds its own symbols would never call the hooks, and would wait for ever for those that do. That adds one crossing to `MPI_Init`.
My first guess, that the last two words to leave zero are pointers, was wrong: so do the flags. Every answer was right, and only the benchmark showed
that the fallback had been taken. A test now looks for a window's inner collectives in the log.

**Why not one step.** Without the second, a quick rank could send on the new communicator to one that has only reserved its number, and Open MPI 4 would take
the placeholder for a communicator. Choosing collective components may send too, so that is put off until after the barrier.
A window skips the step, since its component ends with a barrier of its own. That leaves seven crossings for the window; eight would be over 0.6 s.

**MPICH** hides every inner function, and checks that a new group is within its parent, so neither trick applies. Its control variables could make
the inner all-reduce a star, of two crossings. They are global to the process, so another thread's all-reduce could see them at one rank and not at another. Not built.

**Removed in 0.4.** It found fields by comparing heap memory and overwrote function pointers, in every Open MPI 4 and 5.0, to save half a second for
each communicator. A wrong guess there would corrupt a user's program. It was last in 93416b2c. What is left is the first row of the table.
