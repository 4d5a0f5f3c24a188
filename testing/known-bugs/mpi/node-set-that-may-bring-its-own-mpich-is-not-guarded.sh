#!/bin/bash
# MPICH 4.0 now and then hangs in MPI_Finalize, which a preloaded library prevents. A --nodes job whose software may hold
# an MPI runs without it. The hang is a race, so this looks for the library. CONTROL=1: nothing is named like an MPI.
. "$(dirname "$0")/lib/lab.sh"
mkdir -p app/bin app/lib
is_control && name=libutils.so || name=libmpi_utils.so
echo 'int utility(void) { return 0; }' | cc -x c -shared -fPIC -o app/lib/$name - || setup_failed compiler
mpicc.mpich -x c -o app/bin/solver - <<'END' || setup_failed compiler
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int is_initialized;
  MPI_Initialized(&is_initialized);
  FILE *maps = fopen("/proc/self/maps", "r");
  for (int byte; (byte = getc(maps)) != EOF;) putchar(byte);
}
END
said=$(user "gridspan run --nodes 2 --tasks 1 --sites a --software app --reduce concat --output maps -- solver" 2>&1) || setup_failed "$said"
grep -q libgridspan maps && holds
defect "MPICH ran without the library that keeps it from hanging"
