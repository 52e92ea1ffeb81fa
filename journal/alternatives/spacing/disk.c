// Twelve writers on one disk, each making a group durable at a fixed pace, in several ways.
// cc -O2 -pthread disk.c && ./a.out DIRECTORY
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
enum { FILE_BYTES = 4 << 20, HEAD = 132 << 10, GROUP = 3072, MOST = 1 << 16 };
static const char *NAMES[] = {"buffered, no echo", "buffered", "direct, no echo", "direct at once", "direct, dsync"};
static int way, gap_us, count;
static double waits[MOST], cpu[12];
static int files[12][2];
static aio_context_t contexts[12];
static double us(clockid_t clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static int order(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }
static void *run(void *arg) {
    long me = (long)arg, at = HEAD, fd = files[me][way >= 2];
    char *bytes = aligned_alloc(4096, 4096);
    memset(bytes, 1, 4096);
    usleep(me * 83);
    double end = us(CLOCK_MONOTONIC) + 3e5, used = us(CLOCK_THREAD_CPUTIME_ID), began;
    for (int slot = 0; (began = us(CLOCK_MONOTONIC)) < end; slot ^= 1) {
        long places[] = {at, 4096 + slot * 65536};
        if (way < 3) {
            for (int i = 0; i < 1 + (way == 1); i++) if (pwrite(fd, bytes, GROUP, places[i]) != GROUP) abort();
        } else {
            struct iocb calls[2], *list[] = {calls, calls + 1};
            struct io_event events[2];
            for (int i = 0; i < 2; i++)
                calls[i] = (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)bytes,
                    .aio_nbytes = GROUP, .aio_offset = places[i], .aio_rw_flags = way == 4 ? RWF_DSYNC : 0};
            if (syscall(SYS_io_submit, contexts[me], 2, list) != 2) abort();
            if (syscall(SYS_io_getevents, contexts[me], 2, 2, events, 0) != 2 || events[0].res != GROUP) abort();
        }
        if (way != 4 && fdatasync(fd)) abort();
        double took = us(CLOCK_MONOTONIC) - began;
        waits[__atomic_fetch_add(&count, 1, __ATOMIC_RELAXED) % MOST] = took;
        at = at + 2 * GROUP > FILE_BYTES ? HEAD : at + GROUP;
        if (took + 50 < gap_us) usleep(gap_us - took - 50);
    }
    cpu[me] = us(CLOCK_THREAD_CPUTIME_ID) - used;
    return 0;
}
int main(int argc, char **argv) {
    static char zeros[65536], name[999];
    for (int i = 0; i < 24; i++) {
        sprintf(name, "%s/probe.%d", argv[1], i);
        int fd = open(name, O_RDWR | O_CREAT, 0600);
        for (int n = 0; n < FILE_BYTES / 65536; n++) if (write(fd, zeros, 65536) < 0) abort();
        fsync(fd);
        if (i % 2) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), syscall(SYS_io_setup, 4, contexts + i / 2);
        files[i / 2][i % 2] = i % 2 ? open(name, O_RDWR | O_DIRECT) : fd;
        unlink(name);
    }
    int loads[][2] = {{1, 1000}, {12, 0}, {12, 700}, {12, 1000}, {12, 1500}};
    puts("p50/p99/CPU us; writers@gap: 1@1000 12@0 12@700 12@1000 12@1500");
    for (way = 0; way < 5; way++, puts("")) {
        printf("%s:", NAMES[way]);
        for (int load = 0; load < 5; load++) {
            pthread_t threads[12];
            double sum = 0;
            count = 0, gap_us = loads[load][1];
            for (long i = 0; i < loads[load][0]; i++) pthread_create(threads + i, 0, run, (void *)i);
            for (int i = 0; i < loads[load][0]; i++) pthread_join(threads[i], 0), sum += cpu[i];
            qsort(waits, count, sizeof *waits, order);
            printf(" %.0f/%.0f/%.0f", waits[count / 2], waits[count * 99 / 100], sum / count);
        }
    }
}
