/* What C programs do with files. Each habit has a folder of its own, and leaves in it what the ranks saw,
   so that any difference from one machine is a difference between files. Ranks rely only on what NFS
   gives: they see what another closed or synced before a message, or wrote under a lock. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call) ({ long result = (long)(call); \
    if (result == -1) fprintf(stderr, "rank %d, line %d: %s: %m\n", rank, __LINE__, #call), exit(1); result; })
#define IN_TURN for (int turn = 0; turn < size; turn++, meet()) if (turn == rank)
#define BY(who) for (int once = 1; once; once = 0, meet()) if (rank == (who) % size)

static int rank, size;
static FILE *seen;

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static char *named(const char *stem, int number) {
    char *name;
    MUST(asprintf(&name, "%s%d", stem, number % size));
    return name;
}

static int sum(int value) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return value;
}

static void put(const char *name, int flags, const char *format, ...) {
    va_list values;
    va_start(values, format);
    int file = MUST(open(name, O_WRONLY | O_CREAT | flags, 0644));
    MUST(vdprintf(file, format, values));
    MUST(close(file));
}

static void outcome(const char *what, int code) { fprintf(seen, "%s: %s\n", what, code < 0 ? strerror(errno) : "ok"); }

static void read_open(const char *name, int file) {
    static unsigned char bytes[1 << 16];
    unsigned long hash = 0, length = 0;
    for (long got; (got = MUST(pread(file, bytes, sizeof bytes, length))); length += got)
        for (int i = 0; i < got; i++) hash = hash * 31 + bytes[i];
    struct stat about;
    MUST(fstat(file, &about));
    fprintf(seen, "%s: %lu bytes of %ld, hash %lx, mode %o\n", name, length, about.st_size, hash, about.st_mode);
}

static void look(const char *name) {
    int file = open(name, O_RDONLY);
    if (file < 0) return outcome(name, file);
    read_open(name, file);
    MUST(close(file));
}

static void list(const char *folder) {
    struct dirent **entries;
    for (int i = 0, count = MUST(scandir(folder, &entries, NULL, alphasort)); i < count; i++)
        fprintf(seen, "%s has %s\n", folder, entries[i]->d_name);
}

static void reading(void) {
    look("given"), look("deep/er/given"), look("link"), look("missing"), look("given/below");
    list("."), list("deep");
}

/* Each rank has looked before, so that anything cached is stale. */
static void rewriting(void) {
    for (int writer = 0; writer < size; writer++) {
        look("given"), look("new"), meet();
        BY(writer) put("given", O_TRUNC, "%*d", writer % 2 ? 9 : 5000, rank), put("new", 0, "%d", rank);
    }
    look("given"), look("new");
}

static void creating(void) {
    list("."), meet();
    put(named("part", rank), O_EXCL, "%d", rank);
    int file = open("only", O_WRONLY | O_CREAT | O_EXCL, 0600);
    fprintf(seen, "%d made the file, ", sum(file >= 0 && !close(file)));
    fprintf(seen, "%d the folder\n", sum(!mkdir("one", 0750)));
    list("."), look(named("part", rank + 1));
}

static void renaming(void) {
    look("deep/er/given"), look("given"), meet();
    put(named("new", rank), 0, "%d", rank), meet();
    MUST(rename(named("new", rank + 1), named("deep/moved", rank))), meet();
    BY(1) MUST(rename("deep", "shallow"));
    BY(2) MUST(rename("shallow/moved0", "given"));
    BY(3) put("shallow/er/given", O_APPEND, "more"), MUST(mkdir("deep", 0755));
    outcome("over a full folder", rename("deep", "shallow"));
    list("."), list("deep"), list("shallow"), look("given"), look("shallow/er/given"), look("deep/er/given");
}

static void deleting(void) {
    int kept = MUST(open(named("scratch", rank), O_RDWR | O_CREAT, 0600));
    MUST(unlink(named("scratch", rank)));
    MUST(pwrite(kept, "still here", 10, rank));
    read_open("deleted while open", kept), MUST(close(kept));
    outcome("a full folder", rmdir("deep")), look("given"), meet();
    fprintf(seen, "%d deleted it\n", sum(!unlink("given")));
    BY(1) MUST(unlink("deep/er/given")), MUST(rmdir("deep/er"));
    BY(2) MUST(mkdir("deep/er", 0700));
    look("given"), list("."), list("deep/er");
}

/* One rank removes or replaces files that it has open: one of many stretches, and two that another wrote. */
static void consuming(void) {
    BY(0) for (int i = 0; i < 300; i++) put("given", O_APPEND, "%d\n", i);
    BY(1) put("removed", 0, "%*d", 700000, rank), put("replaced", 0, "%d", rank), put("new", 0, "new");
    int files[3];
    const char *names[] = {"given", "removed", "replaced"};
    BY(0) {
        for (int i = 0; i < 3; i++) files[i] = MUST(open(names[i], O_RDONLY));
        MUST(unlink("given")), MUST(unlink("removed")), MUST(rename("new", "replaced"));
    }
    /* By its answer, the writer's node has heard of the removals. */
    BY(1) put("heard", 0, "");
    BY(0) for (int i = 0; i < 3; i++) read_open(names[i], files[i]), MUST(close(files[i]));
}

/* A folder goes from queue to queue, and each rank has known it and its subfolder elsewhere. */
static void handing_on(void) {
    struct stat first, now;
    BY(0) for (int i = 0; i < size; i++) MUST(mkdir(named("queue", i), 0755));
    BY(0) MUST(rename("deep", "queue0/case"));
    MUST(stat("queue0/case/er", &first)), meet();
    for (int i = 0; i < 2 * size; i++) BY(i % 3) {
        char from[32], to[32];
        sprintf(from, "queue%d/case", i % size), sprintf(to, "queue%d/case", (i + 1) % size);
        outcome(to, rename(from, to));
    }
    BY(3) outcome("its subfolder", rename("queue0/case/er", "er"));
    MUST(stat("er", &now)), fprintf(seen, "the same inode: %d\n", now.st_ino == first.st_ino);
    look("er/given");
}

static void appending(void) {
    IN_TURN put("given", O_APPEND, "%d\n", rank), put("new", O_APPEND, "%d\n", rank);
    look("given"), look("new");
}

/* Neighbouring bytes belong to different ranks, in a new file and in one that was there. */
static void interleaving(void) {
    for (int pass = 0; pass < 2; pass++) {
        const char *name = pass ? "given" : "new";
        int file = MUST(open(name, O_RDWR | O_CREAT, 0644));
        for (int i = 0; i < 20; i++) MUST(pwrite(file, &"abcdefghij"[rank], 1, 4080 + i * (size + 1) + rank));
        MUST(fsync(file)), meet(), look(name), MUST(close(file));
    }
}

static void sparse(void) {
    int file = MUST(open("holes", O_WRONLY | O_CREAT, 0644));
    MUST(pwrite(file, "x", 1, rank * 700001L)), MUST(close(file)), meet();
    look("holes"), meet();
    BY(1) MUST(truncate("holes", 700001)), MUST(truncate("given", 10));
    BY(2) MUST(truncate("holes", 3000000)), MUST(truncate("given", 9000));
    BY(3) errno = posix_fallocate(file = MUST(open("room", O_RDWR | O_CREAT, 0644)), 0, 12345), MUST(-!!errno), close(file);
    look("holes"), look("given"), look("room");
}

static void linking(void) {
    char target[64] = "";
    BY(0) MUST(symlink("deep/er", "short")), MUST(symlink("nowhere", "dangling")), put("new", 0, "one");
    BY(1) MUST(link("new", "second")), MUST(link("given", "deep/second"));
    BY(2) put("second", O_APPEND, "two"), put("short/given", O_APPEND, "!"), put("deep/second", O_APPEND, "?");
    MUST(readlink("dangling", target, sizeof target - 1)), fprintf(seen, "%s\n", target);
    look("new"), look("given"), look("deep/er/given"), look("dangling"), meet();
    BY(3) MUST(unlink("new")), MUST(unlink("link")), MUST(chmod("second", 0711));
    look("second");
}

/* All the ranks store into the same pages. */
static void mapping(void) {
    int file = MUST(open("given", O_RDWR));
    char *bytes = (char *)MUST(mmap(NULL, 8000, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    fprintf(seen, "%.20s\n", bytes + 5000), meet();
    for (int i = rank; i < 8000; i += size + 1) bytes[i] = 'A' + rank;
    if (rank % 2) MUST(msync(bytes, 8000, MS_SYNC));
    MUST(munmap(bytes, 8000)), MUST(close(file)), meet();
    look("given");
}

/* Rank 0's pages come from its own write(), and it stores last, when it knows that the file has changed. */
static void mapping_written(void) {
    static char dots[8192];
    int file = -1;
    BY(0) {
        file = MUST(open("table", O_RDWR | O_CREAT, 0644));
        /* To close a duplicate publishes the bytes, and leaves the pages. */
        MUST(write(file, memset(dots, '.', sizeof dots), sizeof dots)), MUST(close(dup(file)));
    }
    for (int turn = size - 1; turn >= 0; turn--) BY(turn) {
        struct stat about;
        if (rank) file = MUST(open("table", O_RDWR));
        MUST(fstat(file, &about));
        char *bytes = (char *)MUST(mmap(NULL, about.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
        for (int i = rank; i < about.st_size; i += size + 1) bytes[i] = 'A' + rank;
        MUST(msync(bytes, about.st_size, MS_SYNC)), MUST(munmap(bytes, about.st_size));
    }
    MUST(close(file)), meet(), look("table");
}

/* All keep the file mapped, and store to the same bytes in turn. Every other turn puts back what was there at first. */
static void mapping_in_turns(void) {
    BY(1) put("cells", 0, "....");
    int file = MUST(open("cells", O_RDWR));
    char *bytes = (char *)MUST(mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    fprintf(seen, "%.4s\n", bytes), meet();
    for (int turn = 0; turn < size; turn++) {
        BY(turn) memset(bytes, turn % 2 ? '.' : 'a' + turn, 4), MUST(msync(bytes, 4, MS_SYNC));
        BY(turn) look("cells");
    }
    MUST(munmap(bytes, 4)), MUST(close(file));
}

/* One rank writes over what all have mapped, and the next stores the old bytes again. */
static void mapping_after_writes(void) {
    BY(1) put("cells", 0, "....");
    for (int kind = 0; kind < 2; kind++) {
        char *name = kind ? "given" : "cells", old[4];
        int file = MUST(open(name, O_RDWR));
        char *bytes = (char *)MUST(mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
        for (int turn = 0; turn < size; turn++) {
            memcpy(old, bytes, 4), meet();
            BY(turn) put(name, 0, "%4d", turn);
            BY(turn + (turn % 2 ? 3 : 1)) memcpy(bytes, old, 4), MUST(msync(bytes, 4, MS_SYNC));
            BY(turn) look(name);
        }
        MUST(munmap(bytes, 4)), MUST(close(file));
    }
}

static int lock(int file, int is_flock, int waits, int type, int start) {
    if (is_flock) return flock(file, (type == F_WRLCK ? LOCK_EX : type == F_RDLCK ? LOCK_SH : LOCK_UN) | (waits ? 0 : LOCK_NB));
    return fcntl(file, waits ? F_SETLKW : F_SETLK, &(struct flock){.l_type = type, .l_start = start, .l_len = 8});
}

static void locking(void) {
    for (int is_flock = 0; is_flock < 2; is_flock++) {
        const char *name = is_flock ? "flock" : "fcntl";
        int file = MUST(open(name, O_RDWR | O_CREAT, 0644));
        for (int i = 0; i < 3; i++) {
            long counter = 0;
            MUST(lock(file, is_flock, 1, F_WRLCK, 0)), MUST(pread(file, &counter, 8, 0));
            counter++;
            MUST(pwrite(file, &counter, 8, 0)), MUST(lock(file, is_flock, 1, F_UNLCK, 0));
        }
        meet(), look(name);
        fprintf(seen, "%d share it, ", sum(!lock(file, is_flock, 0, F_RDLCK, 0)));
        MUST(lock(file, is_flock, 0, F_UNLCK, 0)), meet();
        fprintf(seen, "%d alone, ", sum(!lock(file, is_flock, 0, F_WRLCK, 0)));
        fprintf(seen, "%d beside it\n", sum(!lock(file, is_flock, 0, F_WRLCK, 8 + 8 * rank)));
        /* Closing the file unlocks it. */
        MUST(close(file)), meet();
        IN_TURN file = MUST(open(name, O_RDWR)), outcome("after close", lock(file, is_flock, 0, F_WRLCK, 0)), close(file);
    }
}

static void ring(int signal) {}

static void locking_folders(void) {
    int folder = MUST(open("deep", O_RDONLY));
    fprintf(seen, "%d share it\n", sum(!flock(folder, LOCK_SH | LOCK_NB)));
    /* All convert at once, and none may wait for another's old lock. */
    MUST(flock(folder, LOCK_EX)), MUST(mkdir("deep/inside", 0755)), MUST(rmdir("deep/inside")), MUST(flock(folder, LOCK_UN));
    meet(), fprintf(seen, "%d alone\n", sum(!flock(folder, LOCK_EX | LOCK_NB)));
    MUST(flock(folder, LOCK_UN)), meet();
    /* The lock stays until the last descriptor of it is closed, and a signal ends a wait. */
    int copy = MUST(dup(folder));
    BY(0) MUST(flock(folder, LOCK_EX)), MUST(close(folder)), folder = MUST(open("deep", O_RDONLY));
    int child = MUST(fork());
    if (!child) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL), ualarm(100000, 100000);
        _exit(flock(folder, LOCK_EX) ? errno : 0);
    }
    int status;
    MUST(waitpid(child, &status, 0)), fprintf(seen, "interrupted: %d\n", WEXITSTATUS(status) == EINTR), meet();
    MUST(close(copy)), MUST(flock(folder, LOCK_EX)), MUST(close(folder));
}

/* A counter stays open, and is guarded by a lock on its folder or on a file beside it. */
static void guarding(void) {
    int counter = MUST(open("counter", O_RDWR | O_CREAT, 0644));
    for (int turn = 0; turn < 6; turn++, meet()) {
        int guard = MUST(turn < 3 ? open("deep", O_RDONLY) : open("guard", O_RDWR | O_CREAT, 0644)), count = 0;
        MUST(turn == 5 ? lock(guard, 0, 1, F_WRLCK, 0) : flock(guard, LOCK_EX));
        MUST(pread(counter, &count, sizeof count, 0)), count++, MUST(pwrite(counter, &count, sizeof count, 0));
        if (turn % 3 == 0) MUST(flock(guard, LOCK_UN));
        MUST(close(guard));
    }
    MUST(close(counter));
}

/* A seeded program of turns. In each, one rank takes one of several locks, reads and changes files that all keep open, and
   ends the lock in one of several ways. So many pages take long to write back, and the last cell goes last. */
static void random_turns(void) {
    enum { BYTES = 1 << 18 };
    int image = MUST(open("image", O_RDWR | O_CREAT, 0644)), written = MUST(open("image", O_WRONLY));
    int archive = MUST(open("archive", O_WRONLY | O_CREAT | O_APPEND, 0644));
    BY(0) MUST(ftruncate(image, BYTES)), put("guard", 0, "");
    unsigned char *cells = (void *)MUST(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, image, 0)), cell;
    unsigned seed = 1;
    for (int turn = 0; turn < 120; turn++) {
        int who = rand_r(&seed), on = rand_r(&seed) % 4, is_flock = !on || rand_r(&seed) % 2;
        int change = rand_r(&seed) % 4, unlocks = rand_r(&seed) % 3 == 0;
        BY(who) {
            int guard = MUST(open(((char *[]){"deep", "guard", "given", "image"})[on], is_flock ? O_RDONLY : O_RDWR));
            MUST(is_flock ? flock(guard, LOCK_EX) : lock(guard, 0, 1, F_WRLCK, 0));
            MUST(pread(image, &cell, 1, BYTES - 1)), fprintf(seen, "turn %d: %d\n", turn, cell++);
            if (change == 0) MUST(pwrite(image, &cell, 1, BYTES - 1));
            if (change == 1) MUST(pwrite(written, &cell, 1, BYTES - 1));
            if (change == 2) for (int i = 0; i < BYTES; i++) cells[i]++;
            if (change == 3) MUST(dprintf(archive, "%d\n", turn)), fprintf(seen, "at %ld\n", lseek(archive, 0, SEEK_CUR));
            if (unlocks) MUST(is_flock ? flock(guard, LOCK_UN) : lock(guard, 0, 1, F_UNLCK, 0));
            MUST(!on && turn % 2 ? closedir(fdopendir(guard)) : close(guard));
        }
    }
    MUST(munmap(cells, BYTES)), MUST(close(image)), MUST(close(written)), MUST(close(archive));
}

/* Each rank ends its lock by closing the lock file, and takes it again at once. */
static void retaking(void) {
    enum { BYTES = 1 << 18 };
    BY(0) put("image", 0, ""), MUST(truncate("image", BYTES));
    int image = MUST(open("image", O_RDWR));
    char *cells = (void *)MUST(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, image, 0));
    for (int turn = 0; turn < 8; turn++) {
        int guard = MUST(open("guard", O_WRONLY | O_CREAT, 0644));
        MUST(flock(guard, LOCK_EX));
        for (int i = 0; i < BYTES; i++) cells[i]++;
        MUST(close(guard));
    }
    meet(), MUST(munmap(cells, BYTES)), MUST(close(image));
}

/* Ranks 0 and 3 fill images of their own and append rows to one table, while the others keep taking a lock that guards neither. */
static void beside_locks(void) {
    int ledger = MUST(open("given", O_RDONLY)), is_over = 0;
    MPI_Request end;
    for (int i = 0; rank % 3 == 0 && i < 100; i++) {
        char name[32];
        sprintf(name, "image.%d.%d", rank, i);
        int image = MUST(open(name, O_RDWR | O_CREAT, 0644));
        MUST(ftruncate(image, 1));
        volatile char *cell = (void *)MUST(mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, image, 0));
        for (int shot = 0; shot < 3000000; shot++) ++*cell;
        MUST(munmap((void *)cell, 1)), MUST(close(image));
    }
    if (rank % 3 == 0) {
        FILE *table = fdopen(MUST(open("table", O_WRONLY | O_CREAT, 0644)), "a");
        MPI_Sendrecv_replace(&is_over, 1, MPI_INT, 3 - rank, 0, 3 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int i = 0; i < 5000; i++) fprintf(table, "%999d\n", 0), MUST(fflush(table));
        MUST(fclose(table));
    }
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    while (!is_over) MUST(flock(ledger, LOCK_SH)), MUST(flock(ledger, LOCK_UN)), MPI_Test(&end, &is_over, MPI_STATUS_IGNORE);
    MUST(close(ledger));
}

/* One rank writes traces' headers, while the others store to their samples through a mapping. */
static void writing_beside_a_mapping(void) {
    enum { TRACE = 512, TRACES = 8, SHOTS = 2000, BYTES = TRACE * TRACES * SHOTS };
    BY(0) put("gather", 0, ""), MUST(truncate("gather", BYTES));
    int file = MUST(open("gather", rank ? O_RDWR : O_WRONLY));
    volatile char *cells = rank ? (void *)MUST(mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) : NULL;
    for (int shot = 0, is_over; shot < SHOTS; shot++) {
        MPI_Request end;
        for (int i = 0; !rank && i < TRACES; i++) MUST(pwrite(file, "H", 1, (shot * TRACES + i) * TRACE));
        MPI_Ibarrier(MPI_COMM_WORLD, &end);
        do {
            for (int i = 0; rank && i < 1000; i++) cells[shot * TRACES * TRACE + 240 + i % 256] = 1;
            MPI_Test(&end, &is_over, MPI_STATUS_IGNORE);
        } while (!is_over);
    }
    if (rank) MUST(msync((void *)cells, BYTES, MS_SYNC)), MUST(munmap((void *)cells, BYTES));
    MUST(close(file));
}

/* A file's date moves with a write, also if it is asked for before the close. */
static void dating(void) {
    struct stat about;
    BY(0) {
        MUST(utimensat(AT_FDCWD, "given", (struct timespec[2]){}, 0));
        int file = MUST(open("given", O_WRONLY | O_APPEND));
        MUST(write(file, "0\n", 2)), MUST(stat("given", &about)), fprintf(seen, "open: %d\n", about.st_mtime > 0);
        MUST(close(file)), MUST(stat("given", &about)), fprintf(seen, "closed: %d\n", about.st_mtime > 0);
    }
}

/* The ranks work in a folder that one of them moves, and then moves back. */
static void following(void) {
    char *top = getcwd(NULL, 0), *there;
    BY(0) MUST(mkdir("done", 0755));
    MUST(chdir("deep/er")), meet();
    for (int turn = 0; turn < 2; turn++) {
        MUST(asprintf(&there, "%s/%s/er", top, turn ? "deep" : "done"));
        BY(turn) MUST(rename("../er", there));
        MUST(access(there, F_OK)), put(named(turn ? "../back" : "../moved", rank), 0, "%d\n", rank);
        char *now = getcwd(NULL, 0);
        fprintf(seen, "%s\n", now ? now + strlen(top) : "nowhere"), meet();
    }
    MUST(chdir(top));
}

/* No rank looks for the folder, or for the one above it, in its new place. Meanwhile each node keeps an old parent busy. */
static void following_unawares(void) {
    char *top = getcwd(NULL, 0), *moves[][2] = {{"deep/er", "done/er"}, {"done", "kept"}, {"kept", "deep/kept"}};
    int home = MUST(open(".", O_PATH)), held = MUST(open("deep/er", O_PATH)), neighbour = MUST(fork());
    while (!neighbour) close(creat(named("deep/busy", rank), 0644)), unlink(named("deep/busy", rank)), usleep(20000);
    BY(0) MUST(mkdir("done", 0755));
    if (rank % 2) MUST(fchdir(held));
    meet();
    for (int turn = 0; turn < 3; turn++) {
        BY(turn) MUST(renameat(home, moves[turn][0], home, moves[turn][1]));
        MUST(close(MUST(openat(held, named(turn ? "../../above" : "../beside", rank), O_CREAT, 0644))));
        char *now = getcwd(NULL, 0);
        fprintf(seen, "%s\n", now ? now + strlen(top) : "nowhere"), meet();
    }
    MUST(kill(neighbour, SIGKILL)), MUST(waitpid(neighbour, NULL, 0));
    MUST(chdir(top)), MUST(close(held)), MUST(close(home)), unlink(named("deep/busy", rank));
}

/* A working folder also follows if the first calls on its new path only look it up. */
static void making_sure(void) {
    char *top = getcwd(NULL, 0), *there;
    BY(0) MUST(mkdir("done", 0755));
    BY(1) MUST(chdir("deep/er"));
    for (int turn = 0; turn < 2; turn++) {
        MUST(asprintf(&there, "%s/%s/er", top, turn ? "deep" : "done"));
        BY(0) MUST(rename(turn ? "done/er" : "deep/er", there));
        BY(1) {
            outcome("mkdir", mkdir(there, 0755)), free(realpath(there, NULL)), MUST(chmod(there, 0750));
            put(turn ? "../back" : "../moved", 0, "%s\n", getcwd(NULL, 0) ? "found" : "nowhere");
        }
    }
    MUST(chdir(top));
}

/* Another process on the rank's node keeps the old parent busy, so that Linux cannot move its entries. */
static void making_sure_while_busy(void) {
    int neighbour = 0;
    BY(1) if (!(neighbour = MUST(fork()))) for (;;) close(creat("deep/busy", 0644)), unlink("deep/busy");
    for (int i = 0; i < size; i++) {
        BY(0) MUST(mkdir(named("deep/case", i), 0755));
        BY(1) MUST(access(named("deep/case", i), F_OK));
        BY(0) MUST(rename(named("deep/case", i), named("case", i)));
        BY(1) outcome("made again", i % 2 ? mkdir(named("case", i), 0755) : symlink("given", named("case", i)));
    }
    BY(1) MUST(kill(neighbour, SIGKILL)), MUST(waitpid(neighbour, NULL, 0)), unlink("deep/busy");
}

/* Another process on each rank's node keeps unlocking the file, which must not hide that it has grown. */
static void growing(void) {
    int file = MUST(open("log", O_RDWR | O_CREAT, 0644)), neighbour = MUST(fork());
    while (!neighbour) lock(file, 0, 0, F_UNLCK, 800), usleep(100);
    for (int round = 0; round < 2; round++) IN_TURN {
        MUST(lock(file, 0, 1, F_WRLCK, 0)), read_open("log", file);
        MUST(pwrite(file, "record", 6, 6 * (round * size + rank))), MUST(lock(file, 0, 1, F_UNLCK, 0));
    }
    MUST(kill(neighbour, SIGKILL)), MUST(close(file));
}

int main(int count, char **arguments) {
#define HABIT(name) {#name, name}
    const struct { const char *name; void (*run)(void); } habits[] = {
        HABIT(reading), HABIT(rewriting), HABIT(creating), HABIT(renaming), HABIT(deleting), HABIT(appending),
        HABIT(interleaving), HABIT(sparse), HABIT(linking), HABIT(mapping), HABIT(locking), HABIT(growing),
        HABIT(consuming), HABIT(handing_on), HABIT(mapping_written), HABIT(mapping_in_turns),
        HABIT(locking_folders), HABIT(guarding), HABIT(following), HABIT(making_sure),
        HABIT(making_sure_while_busy), HABIT(following_unawares), HABIT(mapping_after_writes),
        HABIT(random_turns), HABIT(retaking), HABIT(writing_beside_a_mapping), HABIT(dating), HABIT(beside_locks)};
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    seen = fopen(named("seen", rank), "w");
    for (int i = 0; i < sizeof habits / sizeof *habits; i++) {
        if (access(habits[i].name, F_OK)) continue;
        fprintf(seen, "== %s\n", habits[i].name);
        MUST(chdir(habits[i].name)), habits[i].run(), meet(), MUST(chdir(".."));
    }
    MUST(fclose(seen));
    return MPI_Finalize();
}
