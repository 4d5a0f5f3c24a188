/* A whole night from inside an MPI program: MPI_Bcast, a divisible job, MPI_Gather.
 *
 *   mpicc night.c -o night $(pkg-config --cflags --libs gridspan)
 *   gridspan mpirun -n 30 ./night velocity.bin image.bin \
 *       --id monday --input survey.sgy --split segy:fldr -- ./migrate vfile={model}
 *
 * Every rank gets the velocity model. Rank 0 hands the migration to Gridspan, which runs it on all
 * the nodes, those that these ranks hold among them. Each rank then weights a strip of the image by
 * the velocity, and rank 0 gathers the strips.
 *
 * If a rank dies the program starts again from the top. The job does not: it has carried on, and the
 * same --id attaches to it.
 */

#include <gridspan.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* A model file is its columns, rows and spacing, and then a velocity for each cell of the image. */
enum { HEADER_FLOATS = 3, OWN_OPTIONS = 3 };

static void fail(const char *what, const char *why) {
    fprintf(stderr, "night: %s: %s\n", what, why);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void *allocate(size_t count, size_t size) {
    void *memory = calloc(count, size);
    if (!memory) fail("memory", "none is left");
    return memory;
}

/* Returns the velocities at every rank, followed by zeros up to a whole number of strips. */
static float *share_model(const char *path, int rank, int ranks, int *cells) {
    FILE *file = NULL;
    if (rank == 0) {
        float header[HEADER_FLOATS];
        file = fopen(path, "rb");
        if (!file || fread(header, sizeof header, 1, file) != 1) fail(path, "cannot read it");
        *cells = (int)header[0] * (int)header[1];
    }
    MPI_Bcast(cells, 1, MPI_INT, 0, MPI_COMM_WORLD);
    float *velocity = allocate(*cells + ranks, sizeof(float));
    if (rank == 0) {
        if (fread(velocity, sizeof(float) * *cells, 1, file) != 1) fail(path, "it is truncated");
        fclose(file);
    }
    MPI_Bcast(velocity, *cells, MPI_FLOAT, 0, MPI_COMM_WORLD);
    return velocity;
}

static void migrate(const char *model, int count, char **given, float *image, int cells) {
    char broadcast[4096], length[32];
    snprintf(broadcast, sizeof broadcast, "--broadcast=model=%s", model);
    snprintf(length, sizeof length, "--cells=%d", cells);
    const char **options = allocate(OWN_OPTIONS + count + 1, sizeof(char *));
    options[0] = "--reduce=sum:f32", options[1] = broadcast, options[2] = length;
    memcpy(options + OWN_OPTIONS, given, count * sizeof(char *));
    int code;
    do code = gridspan_run(options, image, cells * sizeof(float), NULL);
    while (code == GRIDSPAN_UNKNOWN);
    if (code != GRIDSPAN_OK) fail("the job", gridspan_error());
    free(options);
}

static void save(const char *path, const float *image, int cells) {
    FILE *file = fopen(path, "wb");
    if (!file || fwrite(image, sizeof(float) * cells, 1, file) != 1 || fclose(file) != 0)
        fail(path, "cannot write it");
}

int main(int argc, char **argv) {
    int rank, ranks, cells;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (argc < 4) fail("usage", "night MODEL IMAGE JOB-OPTIONS... -- KERNEL...");

    float *velocity = share_model(argv[1], rank, ranks, &cells);

    float *image = rank == 0 ? allocate(cells + ranks, sizeof(float)) : NULL;
    if (rank == 0) migrate(argv[1], argc - 3, argv + 3, image, cells);

    int width = (cells + ranks - 1) / ranks;
    float *strip = allocate(width, sizeof(float));
    MPI_Scatter(image, width, MPI_FLOAT, strip, width, MPI_FLOAT, 0, MPI_COMM_WORLD);
    for (int cell = 0; cell < width; cell++) strip[cell] *= velocity[(size_t)rank * width + cell];
    MPI_Gather(strip, width, MPI_FLOAT, image, width, MPI_FLOAT, 0, MPI_COMM_WORLD);

    if (rank == 0) save(argv[2], image, cells);
    MPI_Finalize();
    return 0;
}
