#!/bin/bash
# A straggler's chunk is fetched again for a second attempt that never starts.
exec "$(dirname "$0")/now-and-then" site cache::a_cache_on_the_nodes_keeps_part_of_a_large_survey_outlasts_them_and_gives_way_to_the_next 'crossed again'
