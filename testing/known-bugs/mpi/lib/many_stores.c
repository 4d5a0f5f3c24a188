/* Rank 1 sets the low byte of so many mapped CELLS, and both ranks wait. */
#include "steps.h"

int main(void) {
    begin();
    if (rank == 1) {
        long *cells = mmap(NULL, 40000000, PROT_READ | PROT_WRITE, MAP_SHARED, open("cells", O_RDWR), 0);
        for (int at = 0; at < CELLS; at++) cells[at] = 'x';
    }
    meet();
    if (rank == 0) fputs("stored\n", stderr);
    pause();
}
