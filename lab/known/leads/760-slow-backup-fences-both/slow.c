// Preloaded into one kernel. Each sync takes 700 ms more.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    usleep(700000);
    return syscall(SYS_fdatasync, file);
}
