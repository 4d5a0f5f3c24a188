# A retry was refused for a method named `eval`

**Found by** an independent test of the Python fixes.

**Seen.** A second submission was another job once the script had a new global. A fix for 0.6 had caused it.

**Cause.** Attributes counted as uses of the built-in, so the script's names were sent.

**Fix.** Only global names count, and `modules` only beside `sys`.

**Test.** `test_a_method_named_eval_does_not_tie_a_job_to_the_script_s_names` in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
