HABITS="random_turns retaking beside_locks"
RANKS=4
. "$SOURCES/habits/posix.sh"
