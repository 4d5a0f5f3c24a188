# A long command line never reached a site behind a thin link

**Found by** the outside test of the core.

**Seen** A job with 900 kB of arguments stood still at 10 Mb/s.

**Cause** A large directive travels as a stream. The next small one overtook it, so it was dropped as old, with the job's description.

**Fix** A gateway keeps the descriptions of an overtaken directive for the next. The scheduler has at most 512 kB of large descriptions under way to a site, and sends one again only once it could have crossed a link of 0.8 Mb/s.

**Test** `site/gateways.rs`, `a_long_command_line_reaches_a_site_behind_thin_links`.

**Cost** A large description that is lost is sent again later: after ten seconds for a megabyte.
