mpirun -np 4 /usr/bin/python3 -m mpi4py "$SOURCES/habits/generated.py" "${SEED:-1}"
