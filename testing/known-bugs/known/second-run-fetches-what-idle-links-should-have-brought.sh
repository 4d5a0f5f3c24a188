#!/bin/bash
# In the simulator, a run that follows a pause still fetches over a tenth of its survey.
exec "$(dirname "$0")/now-and-then" caches idle_links_between_two_runs_give_the_second_its_best_shares 'surveys crossed in the pause before'
