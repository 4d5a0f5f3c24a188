/* A program that the library must not harm: it forks, and writes to a pipe that has no reader. */

#include <assert.h>
#include <gridspan.h>
#include <signal.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static const char *job[] = {"--tasks=1", "--reduce=sum:f32", "--cells=1", "--",
                            "printf",    "\\377\\377\\377\\177", NULL};

static void forks_make_up_ids_of_their_own(void) {
    char id[GRIDSPAN_ID_BYTES], childs_id[GRIDSPAN_ID_BYTES];
    int ends[2];
    assert(gridspan_submit(job, id) == GRIDSPAN_OK && pipe(ends) == 0);
    pid_t child = fork();
    assert(gridspan_submit(job, id) == GRIDSPAN_OK);
    if (child == 0) _exit(write(ends[1], id, sizeof id) < 0);
    close(ends[1]);
    assert(read(ends[0], childs_id, sizeof id) == sizeof id && wait(NULL) == child);
    assert(strcmp(id, childs_id) != 0);
}

/* The result is a NaN, of which the library warns. */
static void a_broken_pipe_is_survived(void) {
    int ends[2];
    float cell;
    sigset_t blocked;
    signal(SIGPIPE, SIG_DFL);
    assert(pipe(ends) == 0 && close(ends[0]) == 0 && dup2(ends[1], 2) == 2);
    assert(gridspan_run(job, &cell, sizeof cell, NULL) == GRIDSPAN_OK && cell != cell);
    assert(sigprocmask(SIG_BLOCK, NULL, &blocked) == 0 && !sigismember(&blocked, SIGPIPE));
}

int main(int argc, char **argv) {
    assert(argc == 2);
    if (strcmp(argv[1], "fork") == 0) forks_make_up_ids_of_their_own();
    else a_broken_pipe_is_survived();
    return 0;
}
