HABITS="writing_beside_a_mapping dating"
RANKS=2
. "$SOURCES/habits/posix.sh"
