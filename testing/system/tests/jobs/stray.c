/* A long-lived kernel that still writes its window to its standard output, and does not flush that. */
#include <gridspan.h>
#include <stdio.h>

int main(void) {
    uint64_t window[2] = {0, 1};
    float cell = 1;
    gridspan_chunk chunk;
    while (gridspan_next_chunk(&chunk) > 0) {
        fwrite(window, sizeof window, 1, stdout);
        fwrite(&cell, sizeof cell, 1, stdout);
    }
}
