# `mpirun` dropped a solver's variables, such as `temp` and `FLUX_LIMITER`

**Found by** the outside test of the clients.

**Seen** Ranks ran with their defaults and exited 0, where the stock launchers pass both variables.

**Cause** The host's variables were matched in any case, and by prefixes that solvers use too.

**Fix** Only proxies' names match in lower case. `TMP`, `TEMP` and `TEMPDIR` stay behind only if they hold a path, and `FLUX_*` and `HYDRA_*` only under those launchers.

**Test** `client/src/mpi/variables.rs`, `a_solvers_variables_are_not_taken_for_the_hosts`.

**Cost** Within an allocation of Flux, `FLUX_LIMITER` still needs `-x`.
