#!/bin/bash
# A user's fetch at another site fails just after her own has been dismissed.
exec "$(dirname "$0")/now-and-then" operator changes::a_dismissed_sites_user_keeps_her_results_until_the_site_is_revoked 'assertion failed: fetches'
