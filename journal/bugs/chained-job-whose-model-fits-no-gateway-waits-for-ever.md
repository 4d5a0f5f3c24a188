# A job waited for ever if the result that it broadcast fitted no gateway

**Found by** an independent check of clients' records.

**Seen.** The job was submitted before that result was made, and neither failed nor ended.

**Cause.** Room was judged only at the submission, when an empty file stood in for the result.

**Fix.** The replica that finishes the description asks the same question of the gateways, and fails the job with the sizes. It first asked the compute hosts too, and an independent test failed a sound job whose one large node was restarting. So a job still waits if that result fits no compute host.

**Test.** `a_model_that_another_job_has_yet_to_make_fails_its_job_if_it_fits_no_gateway`, with a sound job beside it.

**Cost.** A round trip to every gateway, for such a job with over 8 MiB of results. Replicas may make these two calls.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `chained-job-fails-if-the-large-node-restarts-as-its-model-is-made`: An accepted job that broadcasts another's result fails for good if the only nodes with room for it are down as that job ends.
