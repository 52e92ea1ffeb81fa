// Preloaded into one kernel. Each sync takes as many more milliseconds as the file $SLOW says.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_a_while(void) {
    FILE *file = fopen(getenv("SLOW"), "r");
    int ms = 0;
    if (!file) return;
    if (fscanf(file, "%d", &ms) == 1) usleep(1000 * ms);
    fclose(file);
}

int fdatasync(int file) {
    wait_a_while();
    return syscall(SYS_fdatasync, file);
}
