# A host that only mounted a survey failed its job

**Found by** the outside test of the clients.

**Seen** While the one node that exported a survey restarted, or after a `chmod` of it, the job failed with "it is not under a folder that the site exports".

**Cause** When the exporting host could not serve a read for the moment, the gateway asked the others. One that saw the path without exporting it gave a final refusal, which was preferred to the passing one.

**Fix** To a host, a path that is in none of its exports is missing, whether or not it can see it. A link that leads out of an export is still refused for good.

**Test** `reading/open_range.rs`, `a_host_has_no_say_about_a_file_that_it_sees_but_does_not_export`.

**Cost** A job whose export is taken out of the settings in mid-run now waits and says why, as it does for a host that is down, where it used to fail.
