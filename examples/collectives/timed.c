/* timed CALL BYTES RUNS: times one collective, with rank 0 as its root, and checks its result.
 *
 * All ranks start at one reading of the wall clock, so they must share a machine, as in the lab.
 * Rank 0 prints "ready", and then for each run that reading and how long the slowest rank took. */

#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

/* Long enough for every rank to hear of the start before it comes. */
static const double NOTICE_S = 1.0;

enum call { BCAST, REDUCE, ALLREDUCE, SCATTER, GATHER, BARRIER, CALLS };
static const char *const NAMES[CALLS] = {"Bcast", "Reduce", "Allreduce", "Scatter", "Gather", "Barrier"};

static int rank, ranks;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void sleep_until(double seconds) {
    struct timespec time = {seconds, (seconds - (time_t)seconds) * 1e9};
    while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, NULL) != 0) {}
}

/* Incompressible. */
static uint64_t noise(uint64_t at) {
    at = (at ^ at >> 30) * 0xbf58476d1ce4e5b9u + 0x9e3779b97f4a7c15u;
    at = (at ^ at >> 27) * 0x94d049bb133111ebu;
    return at ^ at >> 31;
}

/* The words `first` to `first + count` of the noise, each times `factor`. */
struct stretch {
    size_t first, count;
    uint64_t factor;
};

static void describe(enum call call, size_t words, struct stretch *sent, struct stretch *due) {
    size_t each = words / ranks;
    struct stretch none = {0}, mine = {rank * each, each, 1}, all = {0, each * ranks, 1};
    struct stretch term = {0, words, 2 * rank + 1}, sum = {0, words, (uint64_t)ranks * ranks};
    *sent = *due = none;
    if (call == BCAST)
        *(rank == 0 ? sent : due) = (struct stretch){0, words, 1};
    else if (call == REDUCE || call == ALLREDUCE)
        *sent = term, *due = rank == 0 || call == ALLREDUCE ? sum : none;
    else if (call == SCATTER)
        *sent = rank == 0 ? all : none, *due = mine;
    else if (call == GATHER)
        *sent = mine, *due = rank == 0 ? all : none;
}

static void make(enum call call, uint64_t *from, uint64_t *to, int words) {
    MPI_Datatype type = MPI_UINT64_T;
    MPI_Comm world = MPI_COMM_WORLD;
    if (call == BCAST)
        MPI_Bcast(rank == 0 ? from : to, words, type, 0, world);
    else if (call == REDUCE)
        MPI_Reduce(from, to, words, type, MPI_SUM, 0, world);
    else if (call == ALLREDUCE)
        MPI_Allreduce(from, to, words, type, MPI_SUM, world);
    else if (call == SCATTER)
        MPI_Scatter(from, words / ranks, type, to, words / ranks, type, 0, world);
    else if (call == GATHER)
        MPI_Gather(from, words / ranks, type, to, words / ranks, type, 0, world);
    else
        MPI_Barrier(world);
}

static double latest(double time) {
    MPI_Allreduce(MPI_IN_PLACE, &time, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return time;
}

struct timing {
    double start, seconds;
};

static struct timing run(enum call call, size_t words, size_t salt) {
    struct stretch sent, due;
    describe(call, words, &sent, &due);
    uint64_t *from = malloc(8 * sent.count + 8), *to = malloc(8 * due.count + 8);
    for (size_t at = 0; at < sent.count; at++)
        from[at] = noise(salt + sent.first + at) * sent.factor;
    memset(to, 1, 8 * due.count);

    double start = latest(now()) + NOTICE_S;
    sleep_until(start);
    make(call, from, to, words);
    double end = now();
    /* Early ranks keep off the links while a short call ends elsewhere. */
    sleep_until(start + NOTICE_S / 2);
    end = latest(end);

    for (size_t at = 0; at < due.count; at++)
        if (to[at] != noise(salt + due.first + at) * due.factor) {
            fprintf(stderr, "%s: word %zu is wrong at rank %d\n", NAMES[call], at, rank);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
    free(from), free(to);
    return (struct timing){start, end - start};
}

int main(int count, char **arguments) {
    enum call call = 0;
    while (count == 4 && call < CALLS && strcmp(arguments[1], NAMES[call]) != 0)
        call++;
    if (count != 4 || call == CALLS) {
        fprintf(stderr, "usage: timed Bcast|Reduce|Allreduce|Scatter|Gather|Barrier BYTES RUNS\n");
        return 2;
    }
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    size_t words = atoll(arguments[2]) / 8;

    /* A tiny call first, so that no run pays for connections being made. */
    run(call, words < (size_t)ranks ? words : (size_t)ranks, 0);
    if (rank == 0)
        printf("ready\n");
    for (int done = 0; done < atoi(arguments[3]); done++) {
        struct timing timing = run(call, words, (done + 1) * words);
        if (rank == 0)
            printf("%.4f %.4f\n", timing.start, timing.seconds);
    }
    MPI_Finalize();
}
