# `run` waited for ever once its site's gateway had moved

**Found by** the second outside test of the core.

**Seen** The job was done and the user's home knew the new gateway, but the command still dialled the old one.

**Cause** A client read the addresses once.

**Fix** When no gateway answers, it reads its home again. A home that has never heard of the successor still cannot reach it.

**Test** `operator/users.rs`, `a_client_turns_to_a_gateway_that_its_home_has_heard_of_since_it_began`.

**Cost** None.
