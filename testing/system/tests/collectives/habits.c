/* What programs do under the stock launcher: a timer whose handler lacks SA_RESTART, a look for a
 * newer call, $PWD, a communicator made from a group, a message from the callback of an attribute of
 * MPI_COMM_SELF, and a collective in that of one of the world. */

#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

#ifdef OPEN_MPI
int MPI_Request_get_status_all(int, MPI_Request *, int *, MPI_Status *) __attribute__((weak));
#endif

static int rank, sum;

static void tick(int signal) {}

static int at_the_end(MPI_Comm communicator, int key, void *value, void *extra) {
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%d\n", sum);
    return MPI_SUCCESS;
}

static int release_rank_1(MPI_Comm communicator, int key, void *value, void *extra) {
    return MPI_Send(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
}

/* Counts the ranks of a communicator that has this rank alone. */
static int count_own_group(void) {
    MPI_Group own;
    MPI_Comm made;
    double one = 1, count;
    MPI_Comm_group(MPI_COMM_SELF, &own);
    MPI_Comm_create_group(MPI_COMM_WORLD, own, 0, &made);
    MPI_Allreduce(&one, &count, 1, MPI_DOUBLE, MPI_SUM, made);
    return count;
}

int main(void) {
    int key;
    char folder[4096];
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!getenv("PWD") || strcmp(getenv("PWD"), getcwd(folder, sizeof folder)))
        return fputs("$PWD is not the working directory\n", stderr), 1;
#ifdef OPEN_MPI
    if (MPI_Request_get_status_all)
        MPI_Request_get_status_all(1, &request, &key, MPI_STATUSES_IGNORE);
#endif
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, at_the_end, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (count_own_group() != 1)
        return fputs("a communicator has its parent's ranks\n", stderr), 1;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
    for (int step = 0; step < 20; step++) {
        MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    if (rank == 0) {
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, release_rank_1, &key, NULL);
        MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
    } else if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
