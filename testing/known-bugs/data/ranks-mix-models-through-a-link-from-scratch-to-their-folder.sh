#!/bin/bash
# The job's folder has a link to the sites' models. Ranks link the folder's entries into $TMPDIR, and work there.
# CONTROL=1: they work in the folder.
. "$(dirname "$(readlink -f "$0")")/two-ranks.sh"
ln -s "$DATA" models
is_control || enter='ln -s $PWD/* $TMPDIR; cd $TMPDIR;'
two_models_are_noticed "$enter cat models/m*l"
