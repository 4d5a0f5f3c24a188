/* Usage: mpi_io PREFIX. MPI-IO on the world. Every read is checked, and the files stay. */
#include <assert.h>
#include <mpi.h>
#include <stdio.h>

enum { COUNT = 12 };
static int rank, size, values[COUNT];
static const char *prefix;
static MPI_File file;
static MPI_Status status;

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }
static void settle(void) { MPI_File_sync(file), meet(), MPI_File_sync(file); }

static void begin(const char *name, int mode) {
    char path[256];
    snprintf(path, sizeof path, "%s.%s", prefix, name);
    MPI_File_open(MPI_COMM_WORLD, path, mode ? mode : MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
}

static int *filled(int whose, int round) {
    for (int i = 0; i < COUNT; i++) values[i] = 10000 * round + 100 * (whose % size) + i;
    return values;
}

static void expect(int whose, int round) {
    for (int i = 0; i < COUNT; i++) assert(values[i] == 10000 * round + 100 * (whose % size) + i);
}

/* Every so manyth number of the file, from this one on. */
static void view(int first, int stride) {
    MPI_Datatype column;
    MPI_Type_create_resized(MPI_INT, 0, stride * sizeof(int), &column), MPI_Type_commit(&column);
    MPI_File_set_view(file, first * sizeof(int), MPI_INT, column, "native", MPI_INFO_NULL), MPI_Type_free(&column);
}

/* The file stays open, so each rank has read the bytes that another then changes. */
static void blocks(void) {
    begin("blocks", 0);
    for (int round = 1; round <= 2; round++) {
        if (round == 1 || rank == 1) MPI_File_write_at(file, rank * sizeof values, filled(rank, round), COUNT, MPI_INT, &status);
        settle();
        MPI_Offset bytes;
        MPI_File_get_size(file, &bytes), assert(bytes == size * sizeof values);
        MPI_File_read_at(file, sizeof values, filled(0, 0), COUNT, MPI_INT, &status), expect(1, round);
        settle();
    }
    MPI_File_close(&file);
}

/* The second write has holes where the first has data, and the MPI may read and rewrite those. */
static void columns(const char *name, int is_collective) {
    begin(name, 0);
    for (int round = 0; round < 2; round++) {
        view(2 * ((rank + round) % size) + round, 2 * size);
        (is_collective ? MPI_File_write_all : MPI_File_write)(file, filled(rank + round, round), COUNT, MPI_INT, &status);
        meet();
    }
    settle();
    for (int round = 0; round < 2; round++) {
        view(2 * ((rank + 3) % size) + round, 2 * size);
        MPI_File_read_all(file, filled(0, 9), COUNT, MPI_INT, &status), expect(rank + 3, round);
    }
    MPI_File_close(&file);
}

static void shared_pointer(void) {
    begin("ordered", 0);
    for (int round = 0; round < 2; round++) MPI_File_write_ordered(file, filled(rank, round), COUNT, MPI_INT, &status);
    /* In any order, so all write the same. */
    MPI_File_write_shared(file, filled(0, 7), COUNT, MPI_INT, &status);
    settle();
    MPI_Offset at;
    MPI_File_get_position_shared(file, &at), assert(at == 3 * size * sizeof values), meet();
    MPI_File_seek_shared(file, size * sizeof values, MPI_SEEK_SET);
    MPI_File_read_ordered(file, values, COUNT, MPI_INT, &status), expect(rank, 1);
    MPI_File_close(&file);
}

/* In atomic mode a message is enough, with no sync. */
static void atomic_and_nonblocking(void) {
    MPI_Request request;
    begin("atomic", 0);
    MPI_File_set_size(file, 5000), MPI_File_set_atomicity(file, 1);
    for (int writer = 0; writer < size; writer += 2) {
        if (rank == writer) MPI_File_iwrite_at(file, 8, filled(rank, 3), COUNT, MPI_INT, &request), MPI_Wait(&request, &status);
        meet();
        MPI_File_read_at(file, 8, filled(0, 0), COUNT, MPI_INT, &status), expect(writer, 3), meet();
    }
    MPI_File_close(&file);
}

/* The others only read, each through a handle of its own, and never sync. */
static void watching(void) {
    char path[256];
    snprintf(path, sizeof path, "%s.watched", prefix);
    if (rank == 0) MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    meet();
    if (rank != 0) MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    for (int round = 1; round <= 3; round++) {
        if (rank == 0) MPI_File_write_at(file, 0, filled(0, round), COUNT, MPI_INT, &status);
        meet();
        MPI_File_read_at(file, 0, filled(0, 0), COUNT, MPI_INT, &status), expect(0, round), meet();
    }
    MPI_File_close(&file);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    prefix = arguments[1];
    blocks(), columns("collective", 1), columns("independent", 0), shared_pointer(), atomic_and_nonblocking();
    watching();
    begin("blocks", MPI_MODE_RDONLY);
    MPI_File_read_at_all(file, 0, values, COUNT, MPI_INT, &status), expect(0, 1), MPI_File_close(&file);
    begin("scratch", MPI_MODE_WRONLY | MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_DELETE_ON_CLOSE), MPI_File_close(&file);
    return MPI_Finalize();
}
