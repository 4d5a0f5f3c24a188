// Each of three steps adds a row to a file stream, and writes the restart file. The argument says
// when the stream is flushed. The first start is killed after the second step.
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>

extern "C" int gridspan_checkpoint() __attribute__((weak));

int main(int, char **words) {
    std::string way = words[1];
    int step = 0;
    std::ifstream("state") >> step;
    std::ofstream table;
    if (way == "moved") table = std::ofstream("table", std::ios::app);
    else table.open("table", std::ios::app);
    while (step++ < 3) {
        table << step << '\n';
        if (way == "flushed" || way == "moved") table.flush();
        std::ofstream("state") << step;
        if (way == "late") table.flush();
        if (way == "moved" || way == "called") gridspan_checkpoint();
        if (step == 2 && *std::getenv("GRIDSPAN_RESTARTS") == '0') std::ofstream("state"), raise(SIGKILL);
    }
}
