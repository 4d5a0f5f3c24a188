#!/bin/bash
# Every link falls to 1 Mb/s in mid-reduce, and about once in twenty runs no scheduler answers for eight seconds.
exec "$(dirname "$0")/now-and-then" ranks phases::links_choked_in_mid_reduce_cost_only_time 'for want of a majority'
