/* A user's operator that needs its thread's variables and stack, in non-blocking calls. In the second
 * call rank 0 is blocked in a receive, whose sender first waits for the result, and in the third
 * in a collective write. With an argument the program allows any thread to call MPI, and so to run the operator. */

#include <mpi.h>
#include <stdio.h>

static __thread long modulus = 1000003;
static int level;

static void add(void *from, void *to, int *count, MPI_Datatype *type) {
    volatile long work[400000];
    for (int at = 0; at < 400000; at++)
        work[at] = at < *count ? ((long *)from)[at] : 0;
    for (int at = 0; at < *count; at++)
        ((long *)to)[at] = (((long *)to)[at] + work[at]) % (level == MPI_THREAD_MULTIPLE ? 7 : modulus);
}

int main(int count, char **arguments) {
    int rank, size;
    MPI_Op operator;
    MPI_Request request;
    MPI_Init_thread(NULL, NULL, count > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    modulus = 7;
    MPI_Op_create(add, 1, &operator);
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "ranks", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int turn = 0; turn < 3; turn++) {
        long mine = rank + 1, sum;
        MPI_Iallreduce(&mine, &sum, 1, MPI_LONG, operator, MPI_COMM_WORLD, &request);
        if (turn == 1 && rank == 0)
            MPI_Recv(NULL, 0, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (turn == 2 && rank != 0)
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (turn == 2)
            MPI_File_write_at_all(file, rank * sizeof rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (turn == 1 && rank == size - 1)
            MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
        if (sum != size * (size + 1) / 2 % 7)
            return fprintf(stderr, "the sum is %ld\n", sum), 1;
    }
    MPI_File_close(&file);
    MPI_Finalize();
}
