/* Preloaded into the daemons (and a client, if wanted). $FAULTS/HOSTNAME holds three 64-bit numbers: the offset of the wall clock in
 * seconds, the percentage of syncs that fail with EIO (if negative: of results only), and how many have failed. If $FAULTS/HOSTNAME.synced/ exists, it gets what a power
 * cut would leave of the host's folder: a file's bytes as of its last sync, and a folder's names as of that folder's last sync. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t none[3], *control = none;
static char synced[4096];
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
__attribute__((constructor)) static void attach(void) {
  char host[256], path[4096]; gethostname(host, sizeof host);
  snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), getenv("FAULTS_HOST") ?: host);
  int file = open(path, O_RDWR | O_CLOEXEC); if (file < 0) return;
  void *shared = mmap(0, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); close(file);
  if (shared != MAP_FAILED) control = shared;
  strcat(path, ".synced"); if (!access(path, F_OK)) strcpy(synced, path);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime); int failed = real(clock, time);
  if (!failed && clock == CLOCK_REALTIME) time->tv_sec += control[0];
  return failed;
}
static int identify(int at, const char *name, char *id) {  /* returns the type */
  struct statx s; if (statx(at, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &s)) return 0;
  sprintf(id, "%llu.%lld.%u", s.stx_ino, s.stx_btime.tv_sec, s.stx_btime.tv_nsec); return s.stx_mode & S_IFMT;
}
static void remember(int file, const char *link) {
  static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER; char id[99], child[99], to[4300], draft[4300];
  int type = identify(file, "", id), from = open(link, O_RDONLY | O_CLOEXEC); if (from < 0) return;
  pthread_mutex_lock(&turn);
  sprintf(to, "%s/%s", synced, id); sprintf(draft, "%s/new%d", synced, getpid());
  int out = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (type == S_IFDIR) {
    DIR *folder = fdopendir(from);
    for (struct dirent *e; (e = readdir(folder));)
      if (strcmp(e->d_name, ".") && strcmp(e->d_name, "..") && (type = identify(from, e->d_name, child))) dprintf(out, "%c %s %s\n", type == S_IFDIR ? 'd' : 'f', child, e->d_name);
    closedir(folder);
  } else { while (sendfile(out, from, 0, 1 << 30) > 0); close(from); }
  close(out); rename(draft, to); pthread_mutex_unlock(&turn);
}
static int sync_with(int (*real)(int), int file) {
  char link[64], path[4096] = {0}; sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 4095) < 0 || !strstr(path, "/hosts/")) return real(file);
  unsigned dice; getrandom(&dice, sizeof dice, 0);
  if (control[1] < 0 ? strstr(path, "/blob_store") && dice % 100 < -control[1] : dice % 100 < control[1]) return __sync_fetch_and_add(control + 2, 1), errno = EIO, -1;
  if (getenv("FAULTS_LIE") && strstr(path, getenv("FAULTS_LIE"))) return 0;  /* to see that a checker notices */
  if (*synced && !strstr(path, "/probe")) return remember(file, link), 0;
  return real(file);
}
int fsync(int file) { REAL(fsync); return sync_with(real, file); }
int fdatasync(int file) { REAL(fdatasync); return sync_with(real, file); }
