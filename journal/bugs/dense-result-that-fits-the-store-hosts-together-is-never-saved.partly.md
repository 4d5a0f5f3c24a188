# A dense result that fitted the store hosts together was never saved

**Found by** an independent check of clients' records.

**Seen.** The job was accepted, and waited on empty disks.

**Cause.** A host took a partial only with room for a second, into which to combine it. None was that large.

**Fix.** A store host that could never have both takes the one, and leaves the combining to the others. Replicas also tell the room of their roomiest host, and a job whose partials fit no host at all is refused, with the sizes.
To run it would take partials that are spread over hosts as they arrive. **Left:** a job waits, and says why, if its partials fill all the hosts.

**Test.** `a_sum_is_refused_only_if_its_partials_fit_no_host_of_any_replica`. The first part has none: the script that showed it was run again.

**Cost.** One more small message a second between replicas.
