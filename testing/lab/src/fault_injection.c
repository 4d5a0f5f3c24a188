/* Preloaded into a lab's daemons. A file for each host, which fault_injection.rs writes, makes their
 * wall clock jump, their writes and syncs hang or fail, and their disk or their exports' mount
 * slow or hung. Mapped files, and system calls that bypass the C library, escape it. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { NOTHING, HANG_WRITES, HANG_SYNCS, FAIL_SYNCS };

/* A sync costs a slow disk as much as this many bytes, and any other call that moves none a page. */
enum { SYNC_BYTES = 1 << 18, CALL_BYTES = 4096 };

/* All the host's processes wait in one queue. A rate of 0 is healthy, and one below it hung. */
struct device { int64_t bytes_per_second, free_at_ns; };

static volatile struct control {
    int64_t clock_offset_s, io_fault, hits, least_bytes;
    char path_part[64];
    struct device disk, mount;
} none, *control = &none;

#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void attach(void) {
    char host[256], path[4096];
    gethostname(host, sizeof host);
    snprintf(path, sizeof path, "%s/%s", getenv("GRIDSPAN_FAULT_INJECTION"), host);
    int file = open(path, O_RDWR | O_CLOEXEC);
    if (file < 0) return;
    void *shared = mmap(NULL, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared != MAP_FAILED) control = shared;
    close(file);
}

static int find_path(int file, char path[4096]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, 4095) >= 0;
}

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int is_healthy(void) {
    return !control->disk.bytes_per_second && !control->mount.bytes_per_second;
}

/* Waits for as long as the path's device takes to move so many bytes. */
static void use_path(const char *path, int64_t bytes) {
    if (is_healthy()) return;
    volatile struct device *device =
        strstr(path, "/export") ? &control->mount : strstr(path, "/hosts/") ? &control->disk : NULL;
    if (!device) return;
    int saved_errno = errno;
    int64_t rate, free_at, done_at = 0;
    while ((rate = device->bytes_per_second) < 0) usleep(5000);
    if (rate) do {
        int64_t now = now_ns();
        free_at = device->free_at_ns;
        done_at = (free_at > now ? free_at : now) + (int64_t)(1e9 * bytes / rate);
    } while (!__sync_bool_compare_and_swap(&device->free_at_ns, free_at, done_at));
    while (device->bytes_per_second && now_ns() < done_at) usleep(1000);
    errno = saved_errno;
}

static ssize_t use_file(int file, ssize_t bytes) {
    if (bytes < 0 || is_healthy()) return bytes;
    char path[4096] = {0};
    if (find_path(file, path)) use_path(path, bytes);
    return bytes;
}

static int applies(int io_fault, int file) {
    if (control->io_fault != io_fault) return 0;
    char path[4096] = {0};
    struct stat about;
    if (!find_path(file, path) || !strstr(path, (char *)control->path_part)) return 0;
    if (fstat(file, &about) || about.st_size < control->least_bytes) return 0;
    /* A daemon's probe of its own disk is not the work that a test waits to hit. */
    if (!strstr(path, "/probe")) __sync_fetch_and_add(&control->hits, 1);
    return 1;
}

static void hang(int io_fault, int file) {
    if (applies(io_fault, file))
        while (control->io_fault == io_fault) usleep(5000);
}

static int sync_with(int (*real)(int), int file) {
    hang(HANG_SYNCS, file);
    use_file(file, SYNC_BYTES);
    return applies(FAIL_SYNCS, file) ? (errno = EIO, -1) : real(file);
}

int fsync(int file) { REAL(fsync); return sync_with(real, file); }

int fdatasync(int file) { REAL(fdatasync); return sync_with(real, file); }

ssize_t write(int file, const void *bytes, size_t count) {
    REAL(write);
    hang(HANG_WRITES, file);
    return use_file(file, real(file, bytes, count));
}

#define MOVES_BYTES(name, parameters, ...) \
    ssize_t name parameters { REAL(name); return use_file(file, real(__VA_ARGS__)); }

MOVES_BYTES(read, (int file, void *bytes, size_t count), file, bytes, count)
MOVES_BYTES(pread64, (int file, void *bytes, size_t count, off64_t at), file, bytes, count, at)
MOVES_BYTES(pwrite64, (int file, const void *bytes, size_t count, off64_t at), file, bytes, count, at)
MOVES_BYTES(writev, (int file, const struct iovec *parts, int count), file, parts, count)

#define NAMES_A_PATH(type, name, parameters, ...) \
    type name parameters { REAL(name); use_path(path, CALL_BYTES); return real(__VA_ARGS__); }

NAMES_A_PATH(DIR *, opendir, (const char *path), path)
NAMES_A_PATH(int, mkdir, (const char *path, mode_t mode), path, mode)
NAMES_A_PATH(int, unlink, (const char *path), path)
NAMES_A_PATH(int, rename, (const char *path, const char *to), path, to)

int open64(const char *path, int flags, ...) {
    REAL(open64);
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    use_path(path, CALL_BYTES);
    return real(path, flags, mode);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int failed = real(clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_s;
    return failed;
}
