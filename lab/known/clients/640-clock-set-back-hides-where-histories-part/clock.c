// Preloaded into the kernel. While the file `ahead` is in its working directory, its wall clock is a minute fast.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    static __typeof__(&clock_gettime) real;
    if (!real) real = (__typeof__(real))dlsym(RTLD_NEXT, "clock_gettime");
    int code = real(clock, now);
    if (clock == CLOCK_REALTIME && access("ahead", F_OK) == 0) now->tv_sec += 60;
    return code;
}
