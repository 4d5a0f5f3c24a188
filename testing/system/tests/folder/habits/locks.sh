HABITS="random_turns retaking"
RANKS=4
. "$SOURCES/habits/posix.sh"
