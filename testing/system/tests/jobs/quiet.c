/* A kernel that writes something only for odd chunks. */

#include <gridspan.h>

int main(void) {
    gridspan_chunk chunk;
    while (gridspan_next_chunk(&chunk) > 0)
        if (chunk.number % 2) gridspan_write(chunk.input, chunk.input_bytes);
    return 0;
}
