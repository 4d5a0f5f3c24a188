/* Each of five steps writes its restart file, and then what the first argument names. The step after the second argument is long. */
#include "steps.h"

int main(int count, char **words) {
    const char *colours[] = {"", "red", "green", "blue", "white", "black"}, *way = words[1];
    begin();
    long step = get("state", 0);
    meet();
    for (int at = 0; rank == 0 && step == 0 && !strcmp(way, "many") && at < 300; at++) put(named("a%d", at), "w", at);
    while (++step <= 5) {
        if (rank == 0) {
            put("state", "w", step);
            if (!strcmp(way, "words")) puts(colours[step]), fflush(stdout);
            else if (!strcmp(way, "names")) put(colours[step], "w", step);
            else if (!strcmp(way, "table")) put("table", "a", step);
            else put(named("frame%d", step), "w", step);
        }
        meet();
        if (step == atoi(words[2])) long_step();
    }
    return MPI_Finalize();
}
