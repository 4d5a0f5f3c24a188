// Each of three steps adds a row to a file stream, which is never flushed, and writes the restart file.
// The first start is killed: with an argument just before the last restart file, and otherwise after it.
#include <csignal>
#include <fstream>

int main(int count, char **) {
    int step = 0;
    std::ifstream("state") >> step;
    bool is_first = step == 0;
    std::ofstream table("table", std::ios::app);
    while (step++ < 3) {
        table << step << '\n';
        if (is_first && step == 3 && count > 1) raise(SIGKILL);
        std::ofstream("state") << step;
    }
    if (is_first) raise(SIGKILL);
}
