/* Every rank's state depends on all that it has ever received, and it says where it is.
 *
 *   ledger call|each|on STEPS HEAVY_STEP FOLDER
 *
 * Each step makes the same collective calls, and ends with a checkpoint. A rank appends its notes to
 * FOLDER/notes-INCARNATION-RANK, which it keeps locked for as long as it lives. It waits at a phase
 * for as long as FOLDER/hold-STEP-PHASE-RANK exists. With $FILES it also works on files, and keeps
 * its checkpoints among them. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MAX_RANKS = 16, LIGHT = 16, MEDIUM = 1 << 13, HEAVY = 1 << 19, PAUSE_US = 50000 };

int gridspan_checkpoint(void) __attribute__((weak));

static struct { uint64_t step, writer, states[MAX_RANKS]; } saved;
static uint64_t state, mine[HEAVY], theirs[HEAVY];
static int rank, size, incarnation, notes;
static const char *folder;

static void reach(int step, const char *phase) {
  char hold[4096];
  snprintf(hold, sizeof hold, "%s/hold-%d-%s-%d", folder, step, phase, rank);
  dprintf(notes, "reached %d-%s\n", step, phase);
  while (!access(hold, F_OK)) usleep(10000);
  dprintf(notes, "passed %d-%s\n", step, phase);
}

static void note(const char *what) {
  dprintf(notes, "%s {\"checkpoint\":%lu,\"state\":%lu,\"writer\":%lu}\n", what, saved.step, state,
          saved.writer);
}

static uint64_t stir(uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
  return value ^ value >> 29;
}

static uint64_t *offer(int count) {
  for (int i = 0; i < count; i++) mine[i] = stir(state + i);
  return mine;
}

static void absorb(const uint64_t *values, int count) {
  for (int i = 0; i < count; i++) state = stir(state + values[i]);
}

static void exchange(int step, int count, MPI_Comm half) {
  const MPI_Datatype word = MPI_UINT64_T;
  const MPI_Comm world = MPI_COMM_WORLD;
  int root = step % size;
  reach(step, "broadcast");
  MPI_Bcast(offer(count), count, word, root, world);
  absorb(mine, count);
  reach(step, "reduce");
  MPI_Reduce(offer(count), theirs, count, word, MPI_SUM, root, world);
  absorb(theirs, rank == root ? count : 0);
  reach(step, "rest");
  MPI_Allreduce(offer(LIGHT), theirs, LIGHT, word, MPI_SUM, half);
  absorb(theirs, LIGHT);
  MPI_Alltoall(offer(size), 1, word, theirs, 1, word, world);
  absorb(theirs, size);
  MPI_Sendrecv(offer(1), 1, word, (rank + 1) % size, 0, theirs, 1, word, (rank + size - 1) % size, 0,
               world, MPI_STATUS_IGNORE);
  absorb(theirs, 1);
}

#include "files.h"

static FILE *open_state(int whose, const char *mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/state%d", getenv("FILES") ? "." : getenv("GRIDSPAN_CHECKPOINT"), whose);
  return fopen(path, mode);
}

static void checkpoint(int step, const char *way) {
  saved.step = step;
  saved.writer = incarnation;
  /* Where rank 0 writes for all, a rank has done its part once it has handed its state over. */
  note("written");
  MPI_Allgather(&state, 1, MPI_UINT64_T, saved.states, 1, MPI_UINT64_T, MPI_COMM_WORLD);
  reach(step, "checkpoint");
  if (!strcmp(way, "on") && rank != 0) return;
  FILE *file = open_state(rank, "w");
  if (!file || fwrite(&saved, sizeof saved, 1, file) != 1 || fclose(file)) exit(8);
  if (!strcmp(way, "call")) gridspan_checkpoint();
}

int main(int count, char **words) {
  char path[4096];
  int steps = atoi(words[2]), heavy_step = atoi(words[3]);
  folder = words[4];
  rank = atoi(getenv("GRIDSPAN_RANK"));
  incarnation = atoi(getenv("GRIDSPAN_RESTARTS"));
  snprintf(path, sizeof path, "%s/notes-%d-%d", folder, incarnation, rank);
  /* No incarnation may start a rank twice. */
  notes = open(path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644);
  if (lockf(notes, F_LOCK, 0)) return 7;
  reach(0, "start");

  MPI_Comm half;
  MPI_Init(&count, &words);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
  FILE *file = open_state(strcmp(words[1], "on") ? rank : 0, "r");
  if (file && (fread(&saved, sizeof saved, 1, file) != 1 || fclose(file))) return 9;
  state = file ? saved.states[rank] : rank + 1u;
  note("resumed");

  for (int step = saved.step + 1; step <= steps; step++) {
    int length = step == heavy_step ? HEAVY : step % 3 ? LIGHT : MEDIUM, is_call = !strcmp(words[1], "call");
    if (getenv("FILES") && is_call) change_own_files(step, length / 2);
    exchange(step, length, half);
    /* Every rank has finished its restart file by now. */
    if (getenv("FILES") && !is_call) change_own_files(step, length / 2);
    if (getenv("FILES")) change_shared_files(step);
    checkpoint(step, words[1]);
    reach(step, "pause");
    usleep(PAUSE_US);
  }
  reach(0, "end");
  snprintf(path, sizeof path, "rank%d", rank);
  if (!(file = fopen(path, "w")) || fprintf(file, "%lu\n", state) < 0 || fclose(file)) return 8;
  MPI_Finalize();
  /* Only now has every rank read it, also after a restart from the last checkpoint. */
  if (getenv("FILES")) unlink(PATH("state%d", rank));
}
