# `--verify` with one host waited for ever

**Cause** A comparison waited for a second host, whether or not there had ever been one.

**Fix** The job fails after 30 s if its nodes are all on one host, no other site has a node that fits, and no node is away. A refusal at submission would be quicker, but would hit a consortium whose nodes are just joining.
A host that has joined and is away is awaited, as the nodes of any job are.

**Test** `a_job_that_can_have_only_one_host_fails_and_says_so` in `testing/simulator/src/slots/verify.rs`.
