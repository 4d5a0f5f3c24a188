HABITS=mapping_after_writes
. "$SOURCES/habits/posix.sh"
