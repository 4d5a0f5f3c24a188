# A chunk or an output that fitted no gateway beside its job's model waited for ever

**Found by** an independent check of clients' records, as three bugs.

**Seen.** The job neither ran nor failed. So it was with an intermediate output that fitted only a gateway that did not lead.

**Cause.** The size was held against the site's largest gateway when empty. But the leader keeps the job's files, and only it is handed outputs.

**Fix.** The leader's room is reckoned without those files, and for an output no other gateway counts. The chunk is then tried at other sites, or fails the job with the sizes.

**What is left.** The room is that of an empty disk. A job that would fit only there waits until the disk is cleared.

**Test.** `an_intermediate_output_that_fits_no_gateway_fails_its_job_with_the_sizes`. The other two cases have only the scripts that showed them.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `intermediate-output-that-fits-no-gateway-beside-the-model-hangs-its-job`: An `--intermediate` output that does not fit its gateway beside the job's model hangs the job, and `status` says that chunks are running.
- `intermediate-output-that-fits-only-the-standby-gateway-hangs-its-job`: So does one that fits only a gateway that does not lead.
