# An intermediate output that fitted no gateway hung its job

**Found by** an independent check of clients' records.

**Seen.** An output of 100 MB was offered for ever to a gateway with 64 MB, and nothing named the cause.

**Cause.** The gateway closed the connection, and the node took that for an outage.

**Fix.** The gateway asks the same question as for a chunk: could any of the site's gateways hold it when empty? If not, the attempt fails with the sizes, and the chunk is tried elsewhere.

**Test.** `an_intermediate_output_that_fits_no_gateway_fails_its_job_with_the_sizes`.

**Cost.** None.
