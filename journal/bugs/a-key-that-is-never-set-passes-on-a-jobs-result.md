# A key that is never set passed on a job's result

**Found by** an independent test of chains.

**Seen** A whole survey was stacked as one gather.

**Cause** Held inputs and `resume` had checks of their own, which lacked this one.

**Fix** `Asked::admit` makes every survey, and `Divisible::obey` applies the exports' rules to every description. The copies are gone.

**Test** `every_kind_of_input_gets_the_verdict_of_its_files`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
