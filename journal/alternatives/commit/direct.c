// Times one log write and its sync, four ways in turn. Usage: direct RECORD_BYTES
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WAYS = 4, TRIES = 1000, MIB = 1 << 20 };

static double micros(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int ascending(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    const char *names[WAYS] = {"buffered, 1 MiB fill", "buffered, 4 KiB fill", "direct + fdatasync", "direct + dsync"};
    long size = atol(argv[1]);
    char *bytes = memset(aligned_alloc(4096, MIB), 1, MIB);
    static double waits[WAYS][TRIES], cpu[WAYS];
    int files[WAYS];
    for (int way = 0; way < WAYS; way++) {
        int filler = open("log", O_CREAT | O_EXCL | O_RDWR, 0600), piece = way == 1 ? 4096 : MIB;
        for (int done = 0; done < 8 * MIB; done += piece)
            if (write(filler, bytes, piece) < 0) return 1;
        fsync(filler);
        if (way > 1) posix_fadvise(filler, 0, 0, POSIX_FADV_DONTNEED);
        files[way] = open("log", O_RDWR | (way > 1 ? O_DIRECT : 0) | (way == 3 ? O_DSYNC : 0));
        unlink("log");
    }
    for (int try = 0; try < TRIES; try++)
        for (int way = 0; way < WAYS; way++) {
            long start = try * size % (7 * MIB), end = start + size;
            if (way > 1) start &= ~4095L, end = (end + 4095) & ~4095L;
            double began = micros(CLOCK_MONOTONIC), used = micros(CLOCK_THREAD_CPUTIME_ID);
            if (pwrite(files[way], bytes, end - start, start) < 0) return 1;
            if (way < 3) fdatasync(files[way]);
            waits[way][try] = micros(CLOCK_MONOTONIC) - began;
            cpu[way] += micros(CLOCK_THREAD_CPUTIME_ID) - used;
        }
    for (int way = 0; way < WAYS; way++) {
        qsort(waits[way], TRIES, sizeof(double), ascending);
        printf("%s: median %.0f us, CPU %.0f us\n", names[way], waits[way][TRIES / 2], cpu[way] / TRIES);
    }
}
