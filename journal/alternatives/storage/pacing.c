// How long a small write and sync takes while another thread writes in the background, paced in various ways.
// cc -O2 -pthread pacing.c && ./a.out, in a directory on the disk to measure.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum work { IDLE, ZERO, SCATTER };
enum push { START, WAIT, SYNC };

static struct variant {
    const char *name;
    enum work work;
    int piece_kib;
    enum push push;
    int count;
    double took_ms, waits_ms[100000];
} variants[] = {
    {"nothing", IDLE},
    {"zeros, 512 KiB, started", ZERO, 512, START},
    {"zeros, 128 KiB, waited for", ZERO, 128, WAIT},
    {"zeros, 512 KiB, synced", ZERO, 512, SYNC},
    {"scattered, 128 pages, started", SCATTER, 512, START},
    {"scattered, 16 pages, waited for", SCATTER, 64, WAIT},
    {"scattered, 128 pages, synced", SCATTER, 512, SYNC},
    {"scattered, 32 pages, synced", SCATTER, 128, SYNC},
};
enum { VARIANTS = sizeof variants / sizeof *variants, ROUNDS = 8 };
static struct variant *_Atomic current;
static char zeros[16384], noise[16384];

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void put(int file, const char *bytes, long length, long offset) {
    if (pwrite(file, bytes, length, offset) != length) abort();
}

static int filled(int mib) {
    int file = open(".", O_RDWR | O_TMPFILE, 0600);
    for (long at = 0; at < mib << 20; at += sizeof noise) put(file, noise, sizeof noise, at);
    fdatasync(file);
    return file;
}

static void *log_syncs(void *unused) {
    int log = filled(4);
    for (long at = 0;; at = (at + 6000) % 4000000) {
        struct variant *during = current;
        double began = now_ms();
        put(log, noise, 6000, at);
        fdatasync(log);
        if (during || (during = current)) during->waits_ms[during->count++] = now_ms() - began;
        usleep(200);
    }
}

static void push(int file, struct variant *variant, long written_kib) {
    int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
    if (written_kib % variant->piece_kib) return;
    if (variant->push == SYNC) fdatasync(file);
    else sync_file_range(file, 0, 0, flags | (variant->push == WAIT ? SYNC_FILE_RANGE_WAIT_AFTER : 0));
}

static void run(int file, struct variant *variant) {
    if (variant->work == IDLE) usleep(100000);
    for (long nth = 1; variant->work == ZERO && nth <= 2048; nth++) {
        put(file, zeros, sizeof zeros, nth * sizeof zeros);
        push(file, variant, nth * 16);
        if (nth % 256 == 0) fdatasync(file);
    }
    for (long nth = 1; variant->work == SCATTER && nth <= 2500; nth++) {
        put(file, noise, 4096, (nth * 6 + rand() % 5) * 4096);
        push(file, variant, nth * 4);
    }
    if (variant->work == SCATTER) fdatasync(file);
}

static int ascending(const void *left, const void *right) { return *(double *)left > *(double *)right ? 1 : -1; }

int main(void) {
    for (size_t nth = 0; nth < sizeof noise; nth++) noise[nth] = rand();
    int rows = filled(64);
    pthread_t thread;
    pthread_create(&thread, 0, log_syncs, 0);
    for (int nth = 0; nth < ROUNDS * VARIANTS; nth++) {
        struct variant *variant = &variants[nth % VARIANTS];
        usleep(20000);
        double began = now_ms();
        run(rows, current = variant);
        variant->took_ms += (now_ms() - began) / ROUNDS;
        usleep(2000);
        current = 0;
    }
    for (struct variant *it = variants; it < variants + VARIANTS; it++) {
        qsort(it->waits_ms, it->count, sizeof(double), ascending);
        printf("%-32s took %5.1f ms; log syncs p50 %.2f, p99 %.2f\n", it->name, it->took_ms,
               it->waits_ms[it->count / 2], it->waits_ms[it->count * 99 / 100]);
    }
}
