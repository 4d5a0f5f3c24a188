# On a busy machine, `status` named another limit than the gateways

**Found by** `gateways::every_gateway_brings_in_its_part_of_a_survey`, which failed once in `make test`.

**Seen** The job was right, but `status` named its links or its nodes, and never the gateways. With 28 such labs at once, 26 did so.

**Cause** The name comes from rates that are measured during a job of a few seconds. Busy processors slow the nodes, and probably the emulated links too.

**Fix** None yet. The test's other demands still gate under load. With the demand for the name, as `slow_gateways_are_named_as_the_limit`, it gates alone, and is expected to fail under load.
**Still open:** it is not known whether the links really are the limit then, or are only taken for it.

**Test** `testing/known-bugs/known/busy-machine-hides-that-gateways-are-the-limit.sh`.

**Cost** `make test` takes about 15 s longer, and no longer demands the name under load.
