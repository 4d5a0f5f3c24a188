# A site that had not upgraded held a job

**Found by** the second outside test of the operator's tools, and the test of the rolling upgrade.

**Seen** With one site's gateways of an earlier build, a job stood still with all its chunks computed.

**Cause** The scheduler waited for findings that such a gateway never sends.

**Fix** Gateways say that they give findings. One that does not holds up no other site's outputs, and its own are dropped if they are quick or empty and have not been released.
If it has released some and its latest are empty, it is asked for the reference's chunk, as the earlier scheduler did. An empty answer fails the job.

**Test** `a_job_with_empty_outputs_ends_beside_a_site_of_the_previous_release` and `every_site_is_upgraded_and_one_rolled_back_under_a_running_night`, in `upgrade`.

**Cost** `Findings` has one more field.
