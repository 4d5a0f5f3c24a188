/* What `ledger.c` does to its folder if $FILES is set. No change may be made twice or not at all
 * without a trace in the files, and each rank logs all that it reads. */
#include <dirent.h>
#include <errno.h>
#include <stdarg.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define MUST(call) ({ long result = (long)(call); \
    if (result == -1) fprintf(stderr, "files.h:%d: %m\n", __LINE__), exit(6); result; })
#define PATH(...) ({ static char path[64]; snprintf(path, sizeof path, __VA_ARGS__); path; })

static int file_log;

static void log_file(const char *path) {
  static uint64_t words[HEAVY];
  int file = MUST(open(path, O_RDONLY));
  uint64_t hash = 0, length = 0;
  for (long got; (got = MUST(read(file, (char *)words + length, sizeof words - length)));) length += got;
  for (uint64_t i = 0; i < length / 8; i++) hash = stir(hash + words[i]);
  MUST(close(file));
  MUST(dprintf(file_log, "%s %lu %lx\n", path, length, hash));
}

/* These need no other rank. */
static void change_own_files(int step, int words) {
  if (!file_log) file_log = MUST(open(PATH("log%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0644));
  MUST(dprintf(file_log, "step %d\n", step));
  log_file(PATH("inputs/%d", step));

  int file = MUST(open("traces", O_RDWR));
  for (long at = step % 4 * 70000 + rank, i = 0; i < 3; i++, at += size) {
    char byte;
    MUST(pread(file, &byte, 1, at));
    byte += step;
    MUST(pwrite(file, &byte, 1, at));
  }
  char *page = (char *)MUST(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096));
  page[rank] += step;
  MUST(msync(page, 4096, MS_SYNC)), MUST(munmap(page, 4096)), MUST(close(file));

  if (mkdir(PATH("step%d", step), 0755) && errno != EEXIST) MUST(-1);
  file = MUST(open(PATH("step%d/new%d", step, rank), O_WRONLY | O_CREAT | O_EXCL, 0644));
  for (int i = 0; i < words; i++) mine[i] = stir((step * size + rank) * (uint64_t)HEAVY + i);
  for (long at = 0; at < 8 * words;) at += MUST(write(file, (char *)mine + at, 8 * words - at));
  MUST(close(file));
  MUST(rename(PATH("step%d/new%d", step, rank), PATH("step%d/part%d", step, rank)));
}

/* These rely on what the other ranks did in earlier steps. */
static void change_shared_files(int step) {
  if (step > 1) log_file(PATH("step%d/part%d", step - 1, (rank + step) % size));
  long counter = 0;
  int file = MUST(open("counter", O_RDWR | O_CREAT, 0644));
  MUST(lockf(file, F_LOCK, 0)), MUST(pread(file, &counter, 8, 0));
  counter += step;
  MUST(pwrite(file, &counter, 8, 0)), MUST(close(file));
  if (step < 3 || rank != step % size) return;

  file = MUST(open("journal", O_WRONLY | O_APPEND));
  struct dirent **entries;
  MUST(dprintf(file, "%d has %ld\n", step - 2, MUST(scandir(PATH("step%d", step - 2), &entries, NULL, NULL))));
  MUST(close(file));
  if (step % 3) MUST(rename(PATH("inputs/%d", step - 2), PATH("step%d/input", step - 2)));
  else MUST(unlink(PATH("inputs/%d", step - 2)));
  MUST(unlink(PATH("step%d/part%d", step - 2, rank)));
  MUST(truncate(PATH("step%d/part%d", step - 2, (rank + 1) % size), 100));
  MUST(rename(PATH("step%d", step - 2), PATH("done/%d", step - 2)));
  MUST(symlink(PATH("done/%d", step - 2), "new")), MUST(rename("new", "latest"));
}
