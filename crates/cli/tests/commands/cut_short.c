// Preloaded into a command. It is killed at its fsync number $KILLED_AT, or finds the disk full from number $FULL_AT on.
// A file is synced before it takes its name, and its directory afterwards, so these reach every state of the files.
#include <errno.h>
#include <signal.h>
#include <stdlib.h>

int fsync(int file) {
    static int count;
    const char *killed = getenv("KILLED_AT"), *full = getenv("FULL_AT");
    count++;
    if (killed && count == atoi(killed)) {
        raise(SIGKILL);
    }
    errno = ENOSPC;
    return full && count >= atoi(full) ? -1 : 0;
}
