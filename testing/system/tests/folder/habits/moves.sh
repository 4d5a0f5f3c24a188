HABITS="following_unawares following making_sure making_sure_while_busy handing_on"
. "$SOURCES/habits/posix.sh"
