# A Python function got an approximation of its modules' state

**Found by** the outside tests of the clients, in twelve scripts.

**Cause.** Where state could not be sent, a kernel made its own: it computed cached results again, ran cached set-ups again and took their effects back,
and took compiled objects for unchanged if their text was.

**Fix.** [Such state is refused by name](../python-state-is-exact-or-refused.md), and `initializer=` makes it.

| script | now | test in `crates/api/python/tests` |
| --- | --- | --- |
| `stale-cache-of-a-derived-value…` | refused: the result holds a lock | `test_a_call_is_refused_for_as_long_as_its_unsent_result_would_be_cached` |
| the four `cached-set-up…` | refused: the program has made a call that is cached only for what it does | `test_a_cached_set_up_that_the_program_has_called_is_refused` |
| `hidden-state-of-a-decoder…` | refused once it has been fed. A kind that hides its state is refused whenever it is used | `test_state.py`: "decoder", "decompressor" |
| `function-does-not-get-the-scripts-arguments` | fixed | `test_a_written_program`: "the script's arguments" |
| `cached-answer-of-none-or-a-bool…` | fixed: an answer is sent like any other | `test_state.py`: "cached answer of none" |
| `module-with-a-compressed-log…` | fixed: a file that can only be written is output, and no state | `test_state.py`: "compressed log" |
| the two `same-script-cannot-attach…`, and `restarted-loop-cannot-attach…` | still refused, since the modules do hold something else. The refusal now names it | `test_a_retry_whose_modules_hold_something_else_is_refused_by_name` |
| `function-does-not-get-a-variable…`, found later | refused | `test_a_variable_that_is_not_sent_is_refused_by_name` |
| `module-takes-its-settings-from-the-nodes-name`, found later | fixed | `test_plain_values_and_arrays_that_a_node_imports_otherwise_become_the_program_s` |
| `array-that-a-module-makes-from-its-machine…` and `unused-default-with-the-home-folder…`, found later | fixed | the same, and `test_any_other_value_that_a_node_imports_otherwise_is_refused_if_it_is_used` |
| `enum-keeps-the-values-of-the-nodes-import`, found later | fixed: a member was pickled by its name, so its class is now sent whole | `test_an_enumeration_has_the_program_s_values` |
| `warm-kernel-keeps-the-last-jobs-initializer`, found later | fixed: the initializer's digest is part of what a kernel was started with | `test_a_warm_kernel_serves_only_jobs_with_its_initializer` |
| `type-of-a-value-that-was-not-sent…`, found later | refused | `test_type_refuses_a_value_that_was_not_sent_and_is_otherwise_itself` |
| `subprocess-does-not-get-a-variable…`, found later | refused | `test_a_variable_that_the_script_has_set_is_refused_however_it_is_read` |

The generated test also shows three wrong answers of the old code that had no script: a value set in place of one that differs at every import, the position in a file
that a module reads, and a weak dictionary whose keys are classes.

**Cost.** Some programs that happened to be right are refused, with the step to take.
