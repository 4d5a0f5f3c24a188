/* Each rank counts four steps, and they save their counts in turn. The last is slow at the step that the first argument names.
 * If the second is "twice", rank 0 empties the file before it opens it for its part. */
#include "steps.h"

int main(int count, char **words) {
    begin();
    long step = get("state", 0), state = get("state", rank), total;
    meet();
    while (++step <= 4) {
        state++;
        if (rank == 0 && !strcmp(words[2], "twice")) fclose(fopen("state", "w"));
        for (int turn = 0; turn < ranks; turn++) {
            if (step == atoi(words[1]) && turn == ranks - 1) long_step();
            if (rank == turn) usleep(300000), put("state", turn ? "a" : "w", state);
            meet();
        }
    }
    MPI_Reduce(&state, &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
