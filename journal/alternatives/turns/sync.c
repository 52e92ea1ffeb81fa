// Times three ways to make 4 KiB durable, in several processes at once: `sync DIRECTORY PROCESSES PAUSE_US`.
// The ways take turns of 0.2 s. Each process prints each way's mean wait, and its own CPU, in µs a sync.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 2048, WAYS = 3 };
static _Alignas(PAGE) char page[PAGE];

static double us(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int filled(const char *directory, int flags) {
    int file = open(directory, O_TMPFILE | O_RDWR | flags, 0600);
    for (int nth = 0; nth < PAGES; nth++) assert(write(file, page, PAGE) == PAGE);
    assert(!fsync(file));
    return file;
}

static void run(const char *directory, int pause_us) {
    int buffered = filled(directory, 0), direct = filled(directory, O_DIRECT);
    aio_context_t aio = 0;
    assert(!syscall(SYS_io_setup, 1, &aio));
    double wait[WAYS] = {0}, cpu[WAYS] = {0}, count[WAYS] = {0}, end = us(CLOCK_MONOTONIC) + 6e6;
    for (long nth = 0; us(CLOCK_MONOTONIC) < end; nth++) {
        double began = us(CLOCK_MONOTONIC), used = us(CLOCK_THREAD_CPUTIME_ID);
        int way = (long)(began / 2e5) % WAYS;
        off_t at = nth % PAGES * PAGE;
        if (way == 0) {
            assert(pwrite(buffered, page, PAGE, at) == PAGE && !fdatasync(buffered));
        } else if (way == 1) {
            assert(pwritev2(direct, &(struct iovec){page, PAGE}, 1, at, RWF_DSYNC) == PAGE);
        } else {
            struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = direct, .aio_buf = (long)page,
                                 .aio_nbytes = PAGE, .aio_offset = at, .aio_rw_flags = RWF_DSYNC};
            struct io_event done;
            assert(syscall(SYS_io_submit, aio, 1, (struct iocb *[]){&write}) == 1);
            assert(syscall(SYS_io_getevents, aio, 1, 1, &done, NULL) == 1 && done.res == PAGE);
        }
        double ended = us(CLOCK_MONOTONIC);
        wait[way] += ended - began, cpu[way] += us(CLOCK_THREAD_CPUTIME_ID) - used, count[way]++;
        while (us(CLOCK_MONOTONIC) < ended + pause_us) {}
    }
    const char *names[] = {"buffered", "direct", "asynchronous"};
    for (int way = 0; way < WAYS; way++) printf("%s %.0f, %.0f; ", names[way], wait[way] / count[way], cpu[way] / count[way]);
    puts("");
}

int main(int, char **arguments) {
    for (int left = atoi(arguments[2]); left > 0; left--)
        if (!fork()) return run(arguments[1], atoi(arguments[3])), 0;
    while (wait(NULL) > 0) {}
}
