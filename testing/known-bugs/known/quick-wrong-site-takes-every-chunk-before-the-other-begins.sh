#!/bin/bash
# One of two sites writes a stub at once, and has every chunk before the other has begun one. The job exits with 0.
exec "$(dirname "$0")/now-and-then" jobs odd_sites::a_quick_and_wrong_site_is_outvoted_or_else_fails_the_job_for_good 'Done in'
