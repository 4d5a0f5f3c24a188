/* A long-lived kernel: counts each value of a byte.
 *
 *   cc histogram.c -o histogram $(pkg-config --cflags --libs gridspan)
 *   gridspan run --input '*.bin' --split bytes:4MB --reduce sum:u64 --cells 256 --long-lived \
 *       --output counts.bin -- ./histogram
 */

#include <gridspan.h>
#include <stdio.h>

int main(void) {
    /* Whatever is costly to set up goes here, and is done once on each node. */
    gridspan_chunk chunk;
    int more;
    while ((more = gridspan_next_chunk(&chunk)) > 0) {
        const unsigned char *bytes = chunk.input;
        uint64_t counts[256] = {0};
        for (size_t at = 0; at < chunk.input_bytes; at++) counts[bytes[at]]++;
        if (gridspan_write(counts, sizeof counts) != GRIDSPAN_OK) break;
    }
    if (more != 0) fprintf(stderr, "histogram: %s\n", gridspan_error());
    return more != 0;
}
