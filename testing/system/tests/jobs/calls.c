/* Makes every call on jobs once. With an argument, it is their kernel. */

#include <assert.h>
#include <gridspan.h>
#include <stdlib.h>
#include <string.h>

static void tidy(void) {
    assert(gridspan_cancel("kept") == GRIDSPAN_OK);
    assert(gridspan_cancel("unknown") == GRIDSPAN_INVALID && strstr(gridspan_error(), "unknown"));
}

static int kernel(void) {
    gridspan_chunk chunk;
    assert(gridspan_write("x", 1) == GRIDSPAN_INVALID);
    while (gridspan_next_chunk(&chunk) > 0) {
        uint32_t cells[] = {*(const char *)chunk.input, chunk.chunks};
        assert(gridspan_write_window(chunk.number, 2, cells, sizeof *cells) == GRIDSPAN_OK);
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1) return kernel();
    const char *job[] = {"--input=eight", "--split=bytes:4", "--reduce=sum:u32", "--cells=4",
                         "--windows",     "--long-lived",    "--",               argv[0],
                         "kernel",        NULL};
    uint32_t cells[4], expected[] = {'a', 'e' + 2, 2, 0};
    char id[GRIDSPAN_ID_BYTES];
    uint64_t bytes;
    assert(gridspan_submit(job, id) == GRIDSPAN_OK);
    assert(gridspan_wait(id, &bytes) == GRIDSPAN_OK && bytes == sizeof cells);
    assert(gridspan_fetch(id, cells, sizeof cells - 1) == GRIDSPAN_INVALID);
    assert(gridspan_fetch(id, cells, sizeof cells) == GRIDSPAN_OK);
    assert(memcmp(cells, expected, sizeof cells) == 0);

    const char *named[] = {"--tasks=4", "--chunks=1,3", "--result=a=max:u32", "--result=b=sum:u64",
                           "--",        "printf",       "aaaa\\1\\0\\0\\0\\0\\0\\0\\0", NULL};
    uint64_t sum;
    assert(gridspan_submit(named, id) == GRIDSPAN_OK && gridspan_wait(id, &bytes) == GRIDSPAN_OK);
    assert(bytes == 12 && gridspan_fetch_named(id, "b", &sum, 8, &bytes) == GRIDSPAN_OK);
    assert(bytes == 8 && sum == 2);
    unsigned char tail[7];
    assert(gridspan_fetch_range(id, "b", 0, tail, 7) == GRIDSPAN_OK && !memcmp(tail, &sum, 7));
    assert(gridspan_fetch_range(id, NULL, 6, tail, 7) == GRIDSPAN_INVALID);
    assert(gridspan_fetch_named(id, "c", &sum, 8, NULL) == GRIDSPAN_INVALID);

    job[7] = "sleep", job[8] = "600";
    assert(gridspan_submit(job, id) == GRIDSPAN_OK);
    assert(gridspan_cancel(id) == GRIDSPAN_OK);
    assert(gridspan_wait(id, NULL) == GRIDSPAN_FAILED && strstr(gridspan_error(), "cancelled"));

    const char *bad[] = {"--input=eight", "--split=bytes:2", "--reduce=concat", "--",
                         "sh", "-c", "test $GRIDSPAN_CHUNK != 2 && cat", NULL};
    char letters[8];
    assert(gridspan_submit(bad, id) == GRIDSPAN_OK && gridspan_wait(id, NULL) == GRIDSPAN_FAILED);
    assert(gridspan_fetch_partial(id, letters, sizeof letters, &bytes) == GRIDSPAN_INCOMPLETE);
    assert(bytes <= 6 && gridspan_next_missing(2) == 2);
    assert(gridspan_resume(id, 1) == GRIDSPAN_OK);
    assert(gridspan_wait(id, &bytes) == GRIDSPAN_INCOMPLETE && bytes == 6);
    assert(gridspan_fetch(id, letters, sizeof letters) == GRIDSPAN_INCOMPLETE);
    assert(memcmp(letters, "abcdgh", 6) == 0);
    assert(gridspan_next_missing(0) == 2 && gridspan_next_missing(3) == -1);

    const char *to_file[] = {"--tasks=1", "--reduce=concat", "--output=out", "--", "true", NULL};
    assert(gridspan_run(to_file, cells, sizeof cells, NULL) == GRIDSPAN_INVALID);
    assert(strstr(gridspan_error(), "--output"));

    const char *array[] = {"--id=array", "--array=4-5", "--collect=task*", "--output=ran", "--", "sh", "-c",
                           "echo $SLURM_ARRAY_TASK_ID | tee task$SLURM_ARRAY_TASK_ID", NULL};
    assert(gridspan_run(array, letters, sizeof letters, &bytes) == GRIDSPAN_OK);
    assert(bytes == 4 && memcmp(letters, "4\n5\n", 4) == 0);
    assert(gridspan_fetch_files("array", "fetched", letters, sizeof letters, NULL) == GRIDSPAN_OK);
    assert(gridspan_fetch("array", NULL, 0) == GRIDSPAN_OK);

    const char *kept[] = {"--id=kept", "--tasks=1", "--reduce=concat", "--intermediate", "--", "echo", NULL};
    assert(gridspan_run(kept, NULL, 0, &bytes) == GRIDSPAN_OK && bytes == 0);
    assert(gridspan_wait("kept", NULL) == GRIDSPAN_OK);
    atexit(tidy);

    job[0] = "--nonsense";
    assert(gridspan_run(job, cells, sizeof cells, NULL) == GRIDSPAN_INVALID);
    assert(strstr(gridspan_error(), "--nonsense"));
    return gridspan_checkpoint();
}
