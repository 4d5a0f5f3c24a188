/* One MPI program with many behaviours, chosen by its first argument. */
#include <linux/tcp.h>
#include <mpi.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#define CHECK(holds) \
  if (!(holds)) fprintf(stderr, "rank %d, line %d: " #holds "\n", rank, __LINE__), exit(9)

static int rank, size;

static void hello(void) {
  printf("rank %d of %d at %s\n", rank, size, getenv("GRIDSPAN_SITE"));
}

static void program(const char *argument) {
  int *number, found, sum;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &number, &found);
  CHECK(found);
  MPI_Allreduce(number, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("%d: %d %d %s %s\n", rank, *number, sum, argument, getenv("A"));
}

/* Every pair of ranks trades a small message, and every rank sends 4 MB round a ring. */
static void point_to_point(void) {
  for (int step = 1; step < size; step++) {
    int to = (rank + step) % size, from = (rank + size - step) % size, got;
    MPI_Sendrecv(&rank, 1, MPI_INT, to, 0, &got, 1, MPI_INT, from, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    CHECK(got == from);
  }
  enum { COUNT = 1 << 20 };
  int *words = malloc(COUNT * sizeof(int)), left = (rank + size - 1) % size;
  for (int i = 0; i < COUNT; i++) words[i] = i * 31 + rank;
  MPI_Sendrecv_replace(words, COUNT, MPI_INT, (rank + 1) % size, 1, left, 1, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE);
  for (int i = 0; i < COUNT; i++) CHECK(words[i] == i * 31 + left);
}

static void one_sided(void) {
  /* MPICH 4.0 misplaces a window that is less aligned, with or without Gridspan. */
  _Alignas(16) int cells[2] = {-1, 0};
  int one = 1, ticket, sum;
  MPI_Win window;
  MPI_Win_create(cells, sizeof cells, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Put(&rank, 1, MPI_INT, size - 1 - rank, 0, 1, MPI_INT, window);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  CHECK(cells[0] == size - 1 - rank);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Fetch_and_op(&one, &ticket, MPI_INT, 0, 1, MPI_SUM, window);
  MPI_Win_unlock(0, window);
  MPI_Allreduce(&ticket, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  CHECK(sum == size * (size - 1) / 2);
  MPI_Win_free(&window);
}

/* A grid, a strided type, and a collective that is left to the vendor. */
static void topology(void) {
  int shape[2] = {0, 0}, wraps[2] = {1, 1}, up, down, sent[6], got[3], scan;
  MPI_Comm grid;
  MPI_Datatype column;
  MPI_Dims_create(size, 2, shape);
  MPI_Cart_create(MPI_COMM_WORLD, 2, shape, wraps, 0, &grid);
  MPI_Cart_shift(grid, 0, 1, &up, &down);
  MPI_Type_vector(3, 1, 2, MPI_INT, &column);
  MPI_Type_commit(&column);
  for (int i = 0; i < 6; i++) sent[i] = rank * 10 + i;
  MPI_Sendrecv(sent, 1, column, down, 0, got, 3, MPI_INT, up, 0, grid, MPI_STATUS_IGNORE);
  CHECK(got[2] == up * 10 + 4);
  MPI_Scan(&rank, &scan, 1, MPI_INT, MPI_SUM, grid);
  CHECK(scan == rank * (rank + 1) / 2);
  MPI_Type_free(&column);
  MPI_Comm_free(&grid);
}

/* Prints the ranks of this rank's node, which see each other's stores in a shared window. */
static void node(void) {
  MPI_Comm near;
  MPI_Win window;
  MPI_Aint bytes;
  int count, unit, *cell;
  char line[256] = "";
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &near);
  MPI_Comm_size(near, &count);
  MPI_Win_allocate_shared(sizeof(int), sizeof(int), MPI_INFO_NULL, near, &cell, &window);
  MPI_Win_fence(0, window);
  *cell = rank;
  MPI_Win_fence(0, window);
  for (int other = 0; other < count; other++) {
    MPI_Win_shared_query(window, other, &bytes, &unit, &cell);
    sprintf(line + strlen(line), " %d", *cell);
  }
  printf("%d:%s\n", rank, line);
  MPI_Win_free(&window);
}

/* The last rank receives only once rank 0's send has returned, which a rendezvous never would. */
static void eager(void) {
  static char message[256 << 10];
  if (rank == 0) MPI_Send(message, sizeof message, MPI_CHAR, size - 1, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1)
    MPI_Recv(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Prints how many connections this rank has, once any that MPI_Init has begun are made. */
static void connections(void) {
  int count = 0, found;
  for (int turn = 0; turn < 100; turn++, usleep(1000))
    MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  for (int descriptor = 0; descriptor < 1024; descriptor++) {
    struct sockaddr_in peer;
    socklen_t bytes = sizeof peer;
    count += !getpeername(descriptor, (struct sockaddr *)&peer, &bytes) && peer.sin_family == AF_INET;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  printf("%d\n", count);
}

/* Prints the whole megabytes that TCP has brought this rank, of the four that it is sent. */
static void over_tcp(void) {
  unsigned long long total = 0;
  point_to_point();
  for (int descriptor = 0; descriptor < 1024; descriptor++) {
    struct tcp_info about;
    socklen_t bytes = sizeof about;
    if (!getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &about, &bytes)) total += about.tcpi_bytes_received;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  printf("%d:%llu\n", rank, total >> 20);
}

static long processor_ms(void) {
  struct rusage used;
  getrusage(RUSAGE_SELF, &used);
  return (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1000 +
         (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1000;
}

/* Prints how much of a core each rank used in two seconds of waiting for rank 0. */
static void idle(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  long before = processor_ms();
  if (rank == 0) sleep(1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) sleep(1);
  for (int to = 1; rank == 0 && to < size; to++) MPI_Send(NULL, 0, MPI_INT, to, 0, MPI_COMM_WORLD);
  if (rank != 0) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  printf("%ld\n", processor_ms() - before);
}

/* The last rank misbehaves while the others wait for it. */
static void misbehave(const char *how) {
  MPI_Comm children;
  MPI_File file;
  struct rlimit none = {3, 3};
  MPI_Barrier(MPI_COMM_WORLD);
  if (!strcmp(how, "file"))
    MPI_File_open(MPI_COMM_WORLD, "/tmp/f", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  if (rank != size - 1) MPI_Recv(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (!strcmp(how, "abort")) MPI_Abort(MPI_COMM_WORLD, 42);
  if (!strcmp(how, "exit")) exit(7);
  if (!strcmp(how, "leave")) exit(0);
  if (!strcmp(how, "crash")) signal(SIGSEGV, SIG_DFL), raise(SIGSEGV);
  if (!strcmp(how, "spawn"))
    MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &children,
                   MPI_ERRCODES_IGNORE);
  if (!strcmp(how, "descriptors")) {
    getrlimit(RLIMIT_NOFILE, &none);
    none.rlim_cur = 200;
    setrlimit(RLIMIT_NOFILE, &none);
    while (dup(0) >= 0) continue;
    for (int to = 0; to < rank; to++) MPI_Ssend(NULL, 0, MPI_INT, to, 0, MPI_COMM_WORLD);
  }
}

static void handler(void) {
  MPI_Comm own, part;
  MPI_Errhandler found;
  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
  MPI_Comm_split(own, 0, 0, &part);
  MPI_Comm_get_errhandler(part, &found);
  CHECK(found == MPI_ERRORS_RETURN);
}

static void image(MPI_Comm on, const char *name) {
  MPI_File file;
  MPI_File_open(on, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_at_all(file, 0, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

int main(int count, char **words) {
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (!strcmp(words[1], "hello")) hello();
  else if (!strcmp(words[1], "talk")) point_to_point(), one_sided(), topology();
  else if (!strcmp(words[1], "program")) program(words[2]);
  else if (!strcmp(words[1], "tcp")) over_tcp();
  else if (!strcmp(words[1], "idle")) idle();
  else if (!strcmp(words[1], "node")) node();
  else if (!strcmp(words[1], "eager")) eager();
  else if (!strcmp(words[1], "connections")) connections();
  else if (!strcmp(words[1], "handler")) handler();
  else if (!strcmp(words[1], "image")) image(MPI_COMM_WORLD, "image");
  else if (!strcmp(words[1], "images")) image(MPI_COMM_SELF, getenv("GRIDSPAN_RANK"));
  else misbehave(words[1]);
  MPI_Finalize();
}
