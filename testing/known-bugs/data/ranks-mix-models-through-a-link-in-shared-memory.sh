#!/bin/bash
# Ranks work in /dev/shm, where they make a link to the sites' folder of models.
# CONTROL=1: they work in $TMPDIR.
. "$(dirname "$(readlink -f "$0")")/two-ranks.sh"
scratch=/dev/shm; is_control && scratch='$TMPDIR'
two_models_are_noticed "cd $scratch; ln -s \$data models; cat models/m*l"
