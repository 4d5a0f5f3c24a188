/* Saves its input as its state when it is asked, and then fails. Only a restored state gives an output. */
#include <gridspan.h>
#include <unistd.h>

int main(void) {
    gridspan_chunk chunk;
    while (gridspan_next_chunk(&chunk) > 0) {
        size_t length;
        const void *state = gridspan_state(&length);
        if (state) {
            gridspan_write(state, length);
            continue;
        }
        while (!gridspan_notice()) usleep(10000);
        gridspan_save_state(chunk.input, chunk.input_bytes);
        return 1;
    }
    return 0;
}
