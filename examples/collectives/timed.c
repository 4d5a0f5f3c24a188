/* timed CALL BYTES RUNS [FORMS]: times one call, with rank 0 as its root, and checks its result.
 * CALL and BYTES may be lists of one length, with commas. Sums are of doubles, whose order is fixed.
 *
 * BYTES is the largest buffer at any rank. Each run makes the call once for each letter of FORMS:
 * blocking (b, the default), non-blocking (n), persistent (p), or non-blocking while the ranks
 * compute (c) for as long as the form before took. That last time leaves out the computing.
 *
 * All ranks start at one reading of the wall clock, so they must share a machine, as in the lab.
 * Rank 0 prints "ready" and each rank's site, and then for each call that reading and how long the slowest rank took. */

#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#if OMPI_MAJOR_VERSION == 4
#include <mpi-ext.h>
#define PERSISTENT(call) MPIX_##call##_init
#else
#define PERSISTENT(call) MPI_##call##_init
#endif

#define IS(name) (strcmp(call, #name) == 0)
#define WORD MPI_UINT64_T
#define WORLD MPI_COMM_WORLD

/* Long enough for every rank to hear of the start before it comes. */
static double notice_s = 1.0;

static const char *call;
static bool is_sum;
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

/* A word of a buffer. A double has few enough digits that its sums are exact. */
static uint64_t word(size_t at, uint64_t factor) {
    union { double real; uint64_t bits; } term = {(noise(at) >> 36) * factor};
    return is_sum ? term.bits : noise(at) * factor;
}

/* Ranks that would take the emulated network's cores sleep instead. Neither way calls MPI. */
static void compute_until(double seconds) {
    if (2 * ranks > sysconf(_SC_NPROCESSORS_CONF))
        sleep_until(seconds);
    while (now() < seconds) {}
}

/* The words `first` to `first + count` of the noise, each times `factor`. */
struct stretch {
    size_t first, count;
    uint64_t factor;
};

/* The terms are the odd numbers, whose sums are the squares. */
static void describe(size_t words, size_t each, struct stretch *sent, struct stretch *due) {
    uint64_t me = rank, n = ranks;
    struct stretch none = {0}, mine = {me * each, each, 1}, all = {0, each * n, 1};
    *sent = (struct stretch){0, words, 2 * me + 1}, *due = none;
    if (IS(Bcast) || IS(Send) || IS(Window))
        *due = (struct stretch){0, (IS(Bcast) ? me > 0 : me == n - 1) ? words : 0, 1};
    else if (IS(Reduce) || IS(Allreduce))
        *due = (struct stretch){0, me == 0 || IS(Allreduce) ? words : 0, n * n};
    else if (IS(Scan) || IS(Exscan))
        *due = (struct stretch){0, me || IS(Scan) ? words : 0, (me + IS(Scan)) * (me + IS(Scan))};
    else if (strstr(call, "Reduce_scatter"))
        sent->count = each * n, *due = mine, due->factor = n * n;
    else if (strstr(call, "Scatter"))
        *sent = me == 0 ? all : none, *due = mine;
    else if (strstr(call, "ather"))
        *sent = mine, *due = me == 0 || strstr(call, "All") ? all : none;
    else if (strstr(call, "Alltoall"))
        *sent = *due = all;
}

/* In an all-to-all, block j of rank i is block i of rank j. */
static size_t source_of(size_t at, size_t each) {
    return strstr(call, "Alltoall") ? (at / each * ranks + rank) * each + at % each : at;
}

/* The words that one rank sends to another. Only Alltoallv has uneven blocks. */
static size_t block(int from, int to, size_t each) {
    return IS(Alltoallv) ? each * ((from + 2 * to) % 4) / 3 : each;
}

#define COLLECTIVE(name, non_blocking, ...)                         \
    if (IS(name) && form == 'b')                                    \
        return MPI_##name(__VA_ARGS__);                             \
    if (IS(name) && form == 'p')                                    \
        return PERSISTENT(name)(__VA_ARGS__, MPI_INFO_NULL, request); \
    if (IS(name))                                                   \
        return MPI_##non_blocking(__VA_ARGS__, request)

/* Each rank's block in the uneven calls: its count, the count that it sends, its place in words and in bytes, and its type. */
static int *counts, *due_counts, *places, *bytes_at;
static MPI_Datatype *types;
static MPI_Comm made = MPI_COMM_NULL;

static int make(char form, uint64_t *from, uint64_t *to, int words, int each, MPI_Request *request) {
    COLLECTIVE(Barrier, Ibarrier, WORLD);
    COLLECTIVE(Bcast, Ibcast, rank == 0 ? from : to, words, WORD, 0, WORLD);
    COLLECTIVE(Reduce, Ireduce, from, to, words, MPI_DOUBLE, MPI_SUM, 0, WORLD);
    COLLECTIVE(Allreduce, Iallreduce, from, to, words, MPI_DOUBLE, MPI_SUM, WORLD);
    COLLECTIVE(Scan, Iscan, from, to, words, MPI_DOUBLE, MPI_SUM, WORLD);
    COLLECTIVE(Exscan, Iexscan, from, to, words, MPI_DOUBLE, MPI_SUM, WORLD);
    COLLECTIVE(Reduce_scatter, Ireduce_scatter, from, to, counts, MPI_DOUBLE, MPI_SUM, WORLD);
    COLLECTIVE(Reduce_scatter_block, Ireduce_scatter_block, from, to, each, MPI_DOUBLE, MPI_SUM, WORLD);
    COLLECTIVE(Scatter, Iscatter, from, each, WORD, to, each, WORD, 0, WORLD);
    COLLECTIVE(Scatterv, Iscatterv, from, counts, places, WORD, to, each, WORD, 0, WORLD);
    COLLECTIVE(Gather, Igather, from, each, WORD, to, each, WORD, 0, WORLD);
    COLLECTIVE(Gatherv, Igatherv, from, each, WORD, to, counts, places, WORD, 0, WORLD);
    COLLECTIVE(Allgather, Iallgather, from, each, WORD, to, each, WORD, WORLD);
    COLLECTIVE(Allgatherv, Iallgatherv, from, each, WORD, to, counts, places, WORD, WORLD);
    COLLECTIVE(Alltoall, Ialltoall, from, each, WORD, to, each, WORD, WORLD);
    COLLECTIVE(Alltoallv, Ialltoallv, from, counts, places, WORD, to, due_counts, places, WORD, WORLD);
    COLLECTIVE(Alltoallw, Ialltoallw, from, counts, bytes_at, types, to, counts, bytes_at, types, WORLD);
    if (IS(Comm_dup))
        return MPI_Comm_dup(WORLD, &made);
    if (IS(Comm_split))
        return MPI_Comm_split(WORLD, rank % 2, rank, &made);
    if (IS(Cart_create))
        return MPI_Cart_create(WORLD, 1, &ranks, &(int){true}, false, &made);
    if (IS(Send) && rank == 0)
        return MPI_Send(from, words, WORD, ranks - 1, 0, WORLD);
    if (IS(Send))
        return rank == ranks - 1 && MPI_Recv(to, words, WORD, 0, 0, WORLD, MPI_STATUS_IGNORE);
    if (IS(Window)) {
        MPI_Win window;
        MPI_Win_create(to, rank == ranks - 1 ? 8L * words : 0, 8, MPI_INFO_NULL, WORLD, &window);
        MPI_Win_fence(0, window);
        if (rank == 0)
            MPI_Put(from, words, WORD, ranks - 1, 0, words, WORD, window);
        MPI_Win_fence(0, window);
        return MPI_Win_free(&window);
    }
    fprintf(stderr, "timed: %s is not a collective, Comm_dup, Comm_split, Cart_create, Send or Window\n", call);
    return MPI_Abort(WORLD, 2);
}

static double latest(double time) {
    MPI_Allreduce(MPI_IN_PLACE, &time, 1, MPI_DOUBLE, MPI_MAX, WORLD);
    return time;
}

struct timing {
    double start, seconds;
};

static struct timing run(char form, size_t words, size_t salt, double computing_s) {
    struct stretch sent, due;
    size_t each = words < (size_t)ranks ? 1 : words / ranks;
    describe(words, each, &sent, &due);
    for (int at = 0; at < ranks; at++) {
        counts[at] = block(rank, at, each), due_counts[at] = block(at, rank, each);
        places[at] = at * each, bytes_at[at] = 8 * at * each, types[at] = WORD;
    }
    if (strstr(call, "Alltoall"))
        sent.first = rank * sent.count;
    if (IS(Bcast) && rank > 0)
        sent.count = 0;
    uint64_t *from = malloc(8 * sent.count + 8), *to = malloc(8 * due.count + 8);
    for (size_t at = 0; at < sent.count; at++)
        from[at] = word(salt + sent.first + at, sent.factor);
    memset(to, 1, 8 * due.count);
    MPI_Request request = MPI_REQUEST_NULL;
    if (form == 'p')
        make(form, from, to, words, each, &request);

    double start = latest(now()) + notice_s;
    sleep_until(start);
    form == 'p' ? MPI_Start(&request) : make(form, from, to, words, each, &request);
    if (computing_s > 0)
        compute_until(now() + computing_s);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    double end = now();
    /* Early ranks keep off the links while a short call ends elsewhere. */
    sleep_until(start + notice_s / 2);
    end = latest(end);

    for (size_t at = 0; at < due.count; at++)
        if (to[at] != word(salt + due.first + source_of(at, each), due.factor) &&
            (!IS(Alltoallv) || at % each < (size_t)due_counts[at / each])) {
            fprintf(stderr, "%s: word %zu is wrong at rank %d\n", call, at, rank);
            MPI_Abort(WORLD, 1);
        }
    if (request != MPI_REQUEST_NULL)
        MPI_Request_free(&request);
    if (made != MPI_COMM_NULL)
        MPI_Comm_free(&made);
    free(from), free(to);
    return (struct timing){start, end - start - computing_s};
}

static void choose(const char *name) {
    call = name;
    is_sum = strstr(call, "educe") || IS(Scan) || IS(Exscan);
}

/* Two steps of all ranks, and some to spare. */
static void shorten_the_notice(void) {
    double start = latest(now()) + notice_s;
    sleep_until(start);
    latest(0);
    notice_s = 0.05 + 2 * latest(now() - start);
}

static void say_ready(void) {
    char own[64] = "", (*sites)[64] = calloc(ranks, sizeof own);
    snprintf(own, sizeof own, "%s", getenv("GRIDSPAN_SITE") ? getenv("GRIDSPAN_SITE") : "");
    MPI_Gather(own, sizeof own, MPI_CHAR, sites, sizeof own, MPI_CHAR, 0, WORLD);
    for (int at = 0; at < ranks && rank == 0; at++)
        printf("%s %s%s", at == 0 ? "ready" : "", sites[at], at == ranks - 1 ? "\n" : "");
    free(sites);
}

int main(int count, char **arguments) {
    if (count != 4 && count != 5) {
        fprintf(stderr, "usage: timed CALL BYTES RUNS [FORMS], as in `timed Bcast 8000000 3 bnpc`\n");
        return 2;
    }
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    const char *forms = count == 5 ? arguments[4] : "b";
    size_t salt = 0;
    counts = calloc(4 * ranks, sizeof(int)), due_counts = counts + ranks;
    places = due_counts + ranks, bytes_at = places + ranks;
    types = calloc(ranks, sizeof *types);
    say_ready();
    shorten_the_notice();

    for (char *calls = arguments[1], *sizes = arguments[2]; calls && sizes;) {
        const char *last = call;
        choose(strsep(&calls, ","));
        size_t words = atoll(strsep(&sizes, ",")) / 8;
        /* Tiny calls first, so that the runs pay for few connections being made. */
        bool is_new = !last || strcmp(last, call) != 0;
        for (const char *form = forms; is_new && (*form == 'b' || *form == 'n'); form++)
            run(*form, words < (size_t)ranks ? words : (size_t)ranks, 0, 0);
        struct timing timing = {0};
        for (int done = 0; done < atoi(arguments[3]); done++)
            for (const char *form = forms; *form; form++) {
                timing = run(*form, words, salt += words, *form == 'c' ? timing.seconds : 0);
                if (rank == 0)
                    printf("%.4f %.4f\n", timing.start, timing.seconds);
            }
    }
    MPI_Finalize();
}
