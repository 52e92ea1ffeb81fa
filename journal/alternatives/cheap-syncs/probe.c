// What one group costs. Usage: probe DIRECTORY WRITERS PAUSE_US GROUP_BYTES
// Each writer is a process with a log and a `state` of its own. The ways take turns, so that they meet the same noise.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ECHO = 1, COUNT = 2, SECOND = 4, DIRECT = 8, SMALL = 16, DSYNC = 32, DIRECT_COUNT = 64 };
static const struct { const char *name; int flags; } WAYS[] = {
    {"one sync, count", COUNT}, {"no count", 0}, {"4K folios", SMALL}, {"direct", DIRECT}, {"direct dsync", DIRECT | DSYNC},
    {"two syncs, echo", ECHO | COUNT | SECOND}, {"no echo", COUNT | SECOND},
    {"direct count", COUNT | SECOND | DIRECT_COUNT | DSYNC}, {"both direct", COUNT | SECOND | DIRECT | DIRECT_COUNT | DSYNC}};
enum { N = sizeof WAYS / sizeof *WAYS, LOG = 2 << 20, HEAD = 132 << 10, SLOT_US = 250000, ROUNDS = 3 };

static double us(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static int make(const char *dir, long size, long piece, int direct) {
    static char zeros[64 << 10];
    int fd = open(dir, O_TMPFILE | O_RDWR, 0600);
    for (long at = 0; at < size; at += piece) pwrite(fd, zeros, piece, at);
    fsync(fd);
    if (direct) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), fcntl(fd, F_SETFL, O_DIRECT);
    return fd;
}

static void save(int fd, char *bytes, long length, long at, int dsync) {
    if (pwritev2(fd, &(struct iovec){bytes, length}, 1, at, dsync ? RWF_DSYNC : 0) != length) perror("write"), exit(1);
    if (!dsync) fdatasync(fd);
}

int main(int argc, char **argv) {
    int writers = atoi(argv[2]), pause = atoi(argv[3]), group = atoi(argv[4]);
    double(*sums)[N][4] = mmap(0, writers * sizeof *sums, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    double start = us(CLOCK_MONOTONIC) + 1500000;
    for (int writer = 0; writer < writers; writer++) {
        if (fork()) continue;
        srand(writer);
        char *bytes = aligned_alloc(4096, 1 << 17);
        memset(bytes, 7, 1 << 17);
        int logs[] = {make(argv[1], LOG, 64 << 10, 0), make(argv[1], LOG, 4096, 0), make(argv[1], LOG, 64 << 10, 1)};
        int states[] = {make(argv[1], 12288, 4096, 0), make(argv[1], 12288, 4096, 1)};
        for (long at = HEAD;; at = at + 2 * group + 1024 > LOG ? HEAD : at + group) {
            usleep(pause / 2 + rand() % (pause + 1));
            double began = us(CLOCK_MONOTONIC), cpu = us(CLOCK_THREAD_CPUTIME_ID);
            if (began < start) continue;
            int slot = (began - start) / SLOT_US, flags = WAYS[slot % N].flags;
            if (slot >= N * ROUNDS) exit(0);
            struct rusage before, after;
            getrusage(RUSAGE_THREAD, &before);
            int log = logs[flags & DIRECT ? 2 : flags & SMALL ? 1 : 0], state = states[!!(flags & DIRECT_COUNT)];
            if (flags & ECHO) pwrite(log, bytes, group, 4096 + (at / group % 2 << 16));
            save(log, bytes, (at % 512 + group + 511) / 512 * 512, at / 512 * 512, flags & DSYNC && flags & DIRECT);
            if (flags & SECOND) save(state, bytes, 512, 8192, flags & DSYNC);
            else if (flags & COUNT) pwrite(state, bytes, 16, 8192);
            getrusage(RUSAGE_THREAD, &after);
            double *sum = sums[writer][slot % N];
            sum[0]++, sum[1] += us(CLOCK_MONOTONIC) - began, sum[2] += us(CLOCK_THREAD_CPUTIME_ID) - cpu;
            sum[3] += after.ru_nvcsw - before.ru_nvcsw;
        }
    }
    while (wait(0) > 0) {}
    for (int way = 0; way < N; way++) {
        double all[4] = {0};
        for (int writer = 0; writer < writers; writer++)
            for (int nth = 0; nth < 4; nth++) all[nth] += sums[writer][way][nth];
        printf("%s: %.0f us, %.0f cpu, %.1f sleeps\n", WAYS[way].name, all[1] / all[0], all[2] / all[0], all[3] / all[0]);
    }
}
