/* A kernel that stays alive, and copies each chunk. Like that of docs/reference/libraries.md, it trusts its writes. */
#include <gridspan.h>
#include <unistd.h>

int main(void) {
  gridspan_chunk chunk;
  while (gridspan_next_chunk(&chunk) > 0) {
    usleep(100000);
    gridspan_write(chunk.input, chunk.input_bytes);
  }
}
