#!/bin/bash
# A Fortran program has 32 MB of automatic arrays, so its user types `ulimit -s unlimited` first. That works under the stock
# launcher, and srun hands it on too. CONTROL=1: a script sets the limit in each rank.
. "$(dirname "$0")/lib/lab.sh"
cat >solver.f90 <<'END'
program solver
  use mpi
  call MPI_Init(ierror); call work(4000000); call MPI_Finalize(ierror)
end program
subroutine work(n)
  double precision field(n)
  call random_number(field); print *, nint(sum(field) / n * 10)
end subroutine
END
mpif90.openmpi -fstack-arrays -o solver solver.f90 || setup_failed compiler
(ulimit -s unlimited; timeout 30 mpirun.openmpi --allow-run-as-root -n 1 ./solver </dev/null >/dev/null) || setup_failed "the stock launcher"
printf '#!/bin/bash\nulimit -s unlimited; exec ./solver\n' >wrapper; chmod +x wrapper
is_control && program=./wrapper || program=./solver
said=$(user "ulimit -s unlimited; gridspan mpirun -n 2 $program" 2>&1) && holds
defect "it runs under the stock launcher, and here: $(tail -1 <<<"$said")"
