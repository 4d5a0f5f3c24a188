/* Gridspan for C, C++ and Fortran. Build with: cc program.c $(pkg-config --cflags --libs gridspan) */

#ifndef GRIDSPAN_H
#define GRIDSPAN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* What the functions return, but for gridspan_next_*. The command line's exit codes mean the same. */
enum {
    GRIDSPAN_OK = 0,
    GRIDSPAN_FAILED = 1,  /* the job failed or was cancelled */
    GRIDSPAN_INVALID = 2, /* bad arguments or input, and nothing was submitted; or a saved result does not fit */
    GRIDSPAN_REFUSED = 3, /* no majority, or no permission; this call submitted nothing */
    GRIDSPAN_UNKNOWN = 4, /* call again with the same --id */
    GRIDSPAN_INCOMPLETE = 5 /* the call did its work, but chunks are missing from the result */
};

/* Why this thread's last failed call failed. Valid until its next failure. */
const char *gridspan_error(void);

/* ---- Jobs ----
 *
 * Under `gridspan mpirun` a rank acts for its job's owner, and its job may use the nodes that the
 * ranks hold. Elsewhere the user is the one in $GRIDSPAN_HOME. The calls block, are not collective,
 * and may be made from any thread, or from an atexit handler. The result of an --intermediate job
 * has no bytes.
 *
 * `options` are the words that would follow `gridspan submit`, and then NULL. Give an --id: a
 * program that is restarted then attaches to its job, which has carried on, and gets the same bits.
 */

#define GRIDSPAN_ID_BYTES 129

/* Submits or attaches, waits, and fetches. It refuses --output. `result_bytes` may be NULL. */
int gridspan_run(const char *const *options, void *result, size_t capacity, uint64_t *result_bytes);

/* Returns once the job is committed. `id` may be NULL, and is filled in for GRIDSPAN_UNKNOWN too. */
int gridspan_submit(const char *const *options, char id[GRIDSPAN_ID_BYTES]);

/* Returns once the result is saved, whatever fails in the meantime. `result_bytes` may be NULL. */
int gridspan_wait(const char *id, uint64_t *result_bytes);

/* Copies a saved result, and checks it against its digest. GRIDSPAN_INVALID if it does not fit. */
int gridspan_fetch(const char *id, void *result, size_t capacity);

/* For a job with --collect, or with --array and no --reduce: writes its files in `folder`, and copies
 * what its kernels have printed. If `printed` is NULL, that goes to standard output. `printed_bytes`
 * may be NULL. gridspan_run and gridspan_fetch do the same in the current folder, and gridspan_run
 * takes a folder as --output. The length that gridspan_wait gives is that of all the files too. */
int gridspan_fetch_files(const char *id, const char *folder, void *printed, size_t capacity,
                         uint64_t *printed_bytes);

/* As gridspan_fetch, for one result of a job with --result; the other calls give all, end to end.
 * `result_bytes` may be NULL, and is filled in even if the result does not fit. */
int gridspan_fetch_named(const char *id, const char *name, void *result, size_t capacity,
                         uint64_t *result_bytes);

/* Copies just `bytes` bytes from `offset` on: of the result of that name, or of the whole if `name`
 * is NULL. GRIDSPAN_INVALID if they do not all lie in it. */
int gridspan_fetch_range(const char *id, const char *name, uint64_t offset, void *result,
                         size_t bytes);

int gridspan_cancel(const char *id);

/* Carries on a failed or cancelled job from its saved work, and returns once it runs again. A negative
 * `skip_failed` leaves the job's --skip-failed as it was. */
int gridspan_resume(const char *id, int64_t skip_failed);

/* The same with the words that would follow `gridspan resume ID`, such as --allow-empty, and then NULL. */
int gridspan_resume_with(const char *id, const char *const *options);

/* Copies what has been saved so far, and returns GRIDSPAN_INCOMPLETE unless the job is done and whole.
 * `result_bytes` may be NULL, and is filled in even if the result does not fit. */
int gridspan_fetch_partial(const char *id, void *result, size_t capacity, uint64_t *result_bytes);

/* After GRIDSPAN_INCOMPLETE on this thread: the first missing chunk from `from` on, or -1. */
int64_t gridspan_next_missing(uint64_t from);

/* Collective over all ranks: checkpoints the job's folder and each rank's $GRIDSPAN_CHECKPOINT as
 * they are once every rank is inside the call. Does nothing outside `gridspan mpirun`. */
int gridspan_checkpoint(void);

/* ---- Long-lived kernels ----
 *
 *     gridspan_chunk chunk;
 *     while (gridspan_next_chunk(&chunk) > 0) { ...; gridspan_write(cells, sizeof cells); }
 *
 * With --long-lived one process is given chunk after chunk; without it, only one. To fail a chunk,
 * say why on standard error and exit with a code other than 0. Call these from one thread at a time.
 * gridspan_next_chunk sets the chunk's own variables, such as GRIDSPAN_CROP_model, so no other thread
 * may use the environment meanwhile. A cropped file keeps its path: open it again for each chunk.
 */

typedef struct {
    uint64_t number;   /* from 0; the same with --chunks as without */
    uint64_t chunks;   /* how many the whole input has; 0 with --incremental */
    const void *input; /* aligned for any type, and valid until the next chunk is asked for */
    size_t input_bytes;
} gridspan_chunk;

/* Declares the last chunk's output complete. Returns 1 with a chunk, 0 at the end, or -1. */
int gridspan_next_chunk(gridspan_chunk *chunk);

/* For a kernel that is run with --warm, once gridspan_next_chunk has returned 0. Returns 1 if its user's
 * next job is here, and else 0. That job's broadcast files are at the same paths, so open them again:
 *
 *     do { load(argv[1]); while (gridspan_next_chunk(&chunk) > 0) ...; } while (gridspan_next_job());
 */
int gridspan_next_job(void);

/* Appends to the chunk's output. If that cannot be written, as on a full disk, the process ends with
 * code 1, and the chunk is run again elsewhere. */
int gridspan_write(const void *bytes, size_t length);

/* Appends one window, for a job with --windows. Windows ascend and do not overlap. With --result, a
 * window lies within one result, and `first_cell` counts the cells of the results before it too. */
int gridspan_write_window(uint64_t first_cell, uint64_t count, const void *cells, size_t cell_bytes);

/* Checkpoints within a chunk, for a job with --checkpoint-signal or --checkpoint-every. They need no
 * signal handler. In any other job there is never a notice or a state, and saving does nothing.
 *
 *     size_t length;
 *     const void *saved = gridspan_state(&length);
 *     if (saved) memcpy(&shot, saved, length); else begin(&shot);
 *     while (advance(&shot))
 *         if (gridspan_notice()) gridspan_save_state(&shot, sizeof shot);
 */

/* Returns 1 if the node has asked for a checkpoint since the last was saved, and else 0. */
int gridspan_notice(void);

/* The chunk's last saved state, perhaps from another node, or NULL if it must begin from nothing. It
 * is valid until the next call, or the next chunk. The chunk's whole output is to be written afresh. */
const void *gridspan_state(size_t *length);

/* Saves a state in place of the last. Carry on afterwards: the node stops the kernel if it must. */
int gridspan_save_state(const void *bytes, size_t length);

#ifdef __cplusplus
}
#endif

#endif
