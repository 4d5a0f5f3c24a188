# A digest was enough to read a file that no job named

**Found by** a review of the security design.

**Seen.** By reading: anybody could name in a job the digest of a result that had just been removed, or of an upload whose job had not come.

**Cause.** Such a file was let through, because the gateway that took it might have been lost.

**Fix.** A user may name only the files of her own jobs, and those that a gateway of her site knows her to have sent. Gateways tell each other of uploads. If all have forgotten, the client sends the files again, also after an attempt with an unknown outcome.

**Test.** `a_digest_is_not_enough_to_name_a_file_that_no_job_has`.

**Cost.** A round trip inside the site for each upload. An unsaved step with large files fails, and can be repeated, if all the site's gateways restart during it.
