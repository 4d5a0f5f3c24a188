#!/usr/bin/env python3
"""C calls may be made from any thread, but `gridspan_run` kills its program on one with 64 KiB of stack.

CONTROL=1: the thread has 8 MiB."""
from lib import run_as_user

run_as_user('''
    cc("small")
    done = sh(f"exec ./small {8192 if CONTROL else 64}")
    if done.returncode < 0:
        defect(f"the program died of signal {-done.returncode}")
    need(done.returncode == 0, done.stderr)
''', {"small.c": '''
    #include <gridspan.h>
    #include <pthread.h>
    #include <stdlib.h>
    static int code = 99;
    static void *work(void *unused) {
        const char *job[] = {"--tasks=1", "--reduce=concat", "--", "echo", "x", NULL};
        char result[8];
        code = gridspan_run(job, result, sizeof result, NULL);
        return unused;
    }
    int main(int count, char **words) {
        pthread_attr_t size;
        pthread_t thread;
        pthread_attr_init(&size);
        pthread_attr_setstacksize(&size, atoi(words[count - 1]) << 10);
        if (!pthread_create(&thread, &size, work, NULL)) pthread_join(thread, NULL);
        return code;
    }
'''})
