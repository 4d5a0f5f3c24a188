/* Preloaded into a lab's daemons: north's replica cannot read its partials. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

ssize_t pread64(int file, void *to, size_t bytes, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/north/hosts/replica0/replica0/partials/")) {
        errno = EIO;
        return -1;
    }
    return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(file, to, bytes, at);
}
