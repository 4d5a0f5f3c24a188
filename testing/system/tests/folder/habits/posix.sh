all="reading rewriting creating renaming deleting appending interleaving sparse linking mapping locking growing
    consuming handing_on mapping_written mapping_in_turns locking_folders guarding following
    making_sure making_sure_while_busy"
for habit in ${HABITS:-$all}; do
    mkdir -p "$habit/deep/er"
    seq 3000 >"$habit/given"
    echo deep >"$habit/deep/er/given"
    ln -s deep/er/given "$habit/link"
done
mpicc.openmpi -o posix "$SOURCES/habits/posix.c"
mpirun -np "${RANKS:-6}" ./posix
