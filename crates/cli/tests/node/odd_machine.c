// Preloaded into a kernel. Its wall clock is off by the seconds that the link at $CLOCK_SKEW names, and a look-up of
// slow.test takes 1.2 s and gives the loopback address. While the file at $DISK_FULL exists, its store can write nothing.
// While the one at $DISK_HUNG does, its syncs wait, and while the one at $DISK_DEAD does, they fail. While the one at
// $DISK_SANDBOXED does, they take no time, and there is no `sync_file_range`. With $NO_PROC set, /proc has no links.
// While the file at $NO_THREADS exists, no thread can be started.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *link = clock == CLOCK_REALTIME ? getenv("CLOCK_SKEW") : NULL;
    char seconds[32] = {0};
    if (link && readlink(link, seconds, sizeof seconds - 1) > 0) {
        time->tv_sec += atol(seconds);
    }
    return result;
}

static int is_flagged(const char *variable) {
    const char *flag = getenv(variable);
    return flag && access(flag, F_OK) == 0;
}

int fdatasync(int file) {
    while (is_flagged("DISK_HUNG")) {
        usleep(10000);
    }
    if (is_flagged("DISK_DEAD")) {
        errno = EIO;
        return -1;
    }
    return is_flagged("DISK_SANDBOXED") ? 0 : syscall(SYS_fdatasync, file);
}

int sync_file_range(int file, off64_t offset, off64_t count, unsigned int flags) {
    if (is_flagged("DISK_SANDBOXED")) {
        errno = ENOSYS;
        return -1;
    }
    return syscall(SYS_sync_file_range, file, offset, count, flags);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (is_flagged("DISK_FULL")) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}

ssize_t readlink(const char *path, char *target, size_t room) {
    if (getenv("NO_PROC") && strncmp(path, "/proc/", 6) == 0) {
        errno = ENOENT;
        return -1;
    }
    return syscall(SYS_readlinkat, AT_FDCWD, path, target, room);
}

typedef int Create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    return is_flagged("NO_THREADS") ? EAGAIN : ((Create *)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}

typedef int LookUp(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && strcmp(name, "slow.test") == 0) {
        usleep(1200000);
        name = "127.0.0.1";
    }
    return ((LookUp *)dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
