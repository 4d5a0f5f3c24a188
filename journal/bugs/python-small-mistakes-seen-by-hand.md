# Small mistakes of the Python package

**Found by** the outside test of the clients, by hand and with no script.

**Seen.** A second job's NaN warning was not shown. A name that is not UTF-8 raised `UnicodeEncodeError`. A `Crop` with another
dtype or shape than its array gave garbage. `del module.NAME` and the attributes of functions did not reach the nodes.

**Cause.** Python shows each warning's text once, and this one did not name its job. Names and crops were not checked. The last has
[the cause of the other lost changes](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Fix.** The warning begins with the job's id. Such a name or `Crop` raises `InvalidJob`.

**Test.** `test_each_job_s_nan_is_a_warning_of_its_own`, `test_bad_arguments_say_what_to_change` and `test_a_generated_program`, in
`crates/api/python/tests`.

**Cost.** None.
