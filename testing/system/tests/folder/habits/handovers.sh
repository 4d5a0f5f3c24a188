mpirun -np 2 /usr/bin/python3 "$SOURCES/habits/handovers.py"
