# An interpreter was not compared on a node that was short of descriptors

**Found by** an independent test under shortages.

**Seen** Outputs of two versions were mixed.

**Cause** A script that the node could not open passed for one without `#!`, and every error in hashing gave one digest.

**Fix** `is_owners_trouble` lists the errors that say something of the path. Any other fails the attempt, and a node that is asked about its files then gives no answer.

**Test** None of its own. It shares the judgement of `an_attempt_that_could_not_be_watched_for_want_of_descriptors_does_not_count`.

**Cost** Such attempts run again.
