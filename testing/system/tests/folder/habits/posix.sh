for habit in ${HABITS:-reading rewriting creating renaming deleting appending interleaving sparse linking mapping locking growing}; do
    mkdir -p "$habit/deep/er"
    seq 3000 >"$habit/given"
    echo deep >"$habit/deep/er/given"
    ln -s deep/er/given "$habit/link"
done
mpicc.openmpi -o posix "$SOURCES/habits/posix.c"
mpirun -np 6 ./posix
mpicc.openmpi -o looks "$SOURCES/habits/looks.c"
mpirun -n 6 ./looks
