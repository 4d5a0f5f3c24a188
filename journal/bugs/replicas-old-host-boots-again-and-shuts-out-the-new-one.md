# A replica's old machine booted again, and shut out its successor

**Found by** the outside test of the operator's tools.

**Seen** Both processes had the same home, and neither served.

**Cause** A gateway gave a replica's place to whichever process had dialled last, four times a second.

**Fix** A second process of a replica's name is refused while the first is heard. If two gateways have each let one in, both keep the same.

**Test** `transport/tests/loopback/faults.rs`, `a_second_process_of_a_replicas_name_waits_until_the_first_ends`. The choice between two gateways has no test.

**Cost** A successor waits until its predecessor has been silent for 0.7 s. One whose predecessor still runs, however uselessly, waits until that is stopped. Only the gateway's log says so.
