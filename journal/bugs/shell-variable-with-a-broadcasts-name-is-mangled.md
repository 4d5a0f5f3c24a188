# A shell's variable with a broadcast file's name was mangled

**Found by** an independent test of the clients.

**Seen** `cat ${model} | wc -l` counted nothing, with exit 0.

**Cause** `{model}` was replaced after `$` too, which gave `$/PATH`.

**Fix** Braces after `$` stay.

**Test** `a_shells_variable_may_have_the_name_of_a_broadcast_file`.

**Cost** None.
