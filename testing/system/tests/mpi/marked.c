/* Creates a restart file, fills it with MPI-IO, makes an empty marker beside it and stops. A restart lists them. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    MPI_File file;
    MPI_Init(NULL, NULL);
    if (atoi(getenv("GRIDSPAN_RESTARTS"))) return system("echo state.*") || MPI_Finalize();
    fclose(fopen("state.1", "w"));
    MPI_File_open(MPI_COMM_WORLD, "state.1", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    fclose(fopen("state.1.done", "w"));
    fputs("stopped\n", stderr);
    sleep(600);
}
