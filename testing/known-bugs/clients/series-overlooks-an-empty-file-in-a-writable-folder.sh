#!/bin/bash
# A kernel applies statics once an empty file in a writable folder says that they are ready. A series reuses the work from before.
# CONTROL=1: the file has a byte.
. "$(dirname "$(readlink -f "$0")")/series"
series_follows "[ -e $W/open/statics.ready ] && echo with || echo without" "truncate -s $CONTROL $W/open/statics.ready"
