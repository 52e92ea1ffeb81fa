// For LD_PRELOAD: after each sleep, a kernel's thread prefetches the lines of its program that the file $HOT_LINES lists,
// as offsets in hexadecimal. Build it with: cc -O2 -shared -fPIC prefetch.c -o prefetch.so
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <x86intrin.h>

#define MOST_LINES 100000
#define SLEEP_CYCLES 200000

static char *base;
static unsigned lines[MOST_LINES];
static int count;
static int (*real)(int, struct epoll_event *, int, int);
static __thread char name[17];

static int note_base(struct dl_phdr_info *info, size_t size, void *data) {
    base = (char *)info->dlpi_addr;
    return 1;
}

__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "epoll_wait");
    dl_iterate_phdr(note_base, 0);
    FILE *file = fopen(getenv("HOT_LINES"), "r");
    while (file && count < MOST_LINES && fscanf(file, "%x", lines + count) == 1) count++;
}

int epoll_wait(int epoll, struct epoll_event *events, int most, int timeout) {
    if (!name[0]) prctl(PR_GET_NAME, name);
    unsigned long began = __rdtsc();
    int ready = real(epoll, events, most, timeout);
    if (ready > 0 && timeout && __rdtsc() - began > SLEEP_CYCLES && !strcmp(name, "kernel"))
        for (int nth = 0; nth < count; nth++) __builtin_prefetch(base + lines[nth], 0, 2);
    return ready;
}
