# A user's certificate lapsed while a command waited

**Found by** an independent test of the operator's tools.

**Seen.** After a job that outlasted the certificate, the user had to be invited again.

**Cause.** A client renewed only as it opened a connection.

**Fix.** It also renews for as long as one is open.

**Test.** `a_command_renews_its_users_certificate_while_it_waits`.

**Cost.** None.
