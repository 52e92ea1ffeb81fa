// The floor under a lone swap, with one ledger or two, and with buffered or direct writes.
//   cc -O2 -pthread floor.c -o floor && ./floor DIR
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MESSAGE = 256, RECORD = 900, SECTOR = 512, FILE_BYTES = 4 << 20, ROUNDS = 40, TURN = 25 };
typedef struct { int file, direct, ledgers, up, down[2]; long at; char *buffer; } Node;
static const char *dir;

static void pair(int *a, int *b) {
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t size = sizeof at;
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    bind(listener, (void *)&at, size), listen(listener, 1), getsockname(listener, (void *)&at, &size);
    connect(*a = socket(AF_INET, SOCK_STREAM, 0), (void *)&at, size), *b = accept(listener, 0, 0);
    setsockopt(*a, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), setsockopt(*b, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}
static void put(int socket) { char message[MESSAGE] = {1}; if (write(socket, message, MESSAGE) < 0) exit(1); }
static void get(int socket) { char message[MESSAGE]; if (recv(socket, message, MESSAGE, MSG_WAITALL) <= 0) exit(1); }
static void save(Node *node) {
    long from = node->at, to = from + RECORD;
    node->at = to + 2 * RECORD > FILE_BYTES ? 0 : to;
    if (node->direct) from -= from % SECTOR, to += -to & (SECTOR - 1);
    if (pwrite(node->file, node->buffer, to - from, from) != to - from) perror("write"), exit(1);
    if (node->direct != 2) fdatasync(node->file);
}
static void *serve(void *argument) {
    for (Node *node = argument;; put(node->up)) {
        get(node->up), save(node);
        for (int visit = 0; node->ledgers && visit < 2; visit++, save(node)) {
            for (int i = 0; i < node->ledgers; i++) put(node->down[i]);
            for (int i = 0; i < node->ledgers; i++) get(node->down[i]);
        }
    }
}
static int start(int ledgers, int direct) {
    Node *node = calloc(1, sizeof *node);
    int caller;
    *node = (Node){.file = open(dir, O_TMPFILE | O_RDWR | (direct == 2 ? O_DSYNC : 0), 0600), .direct = direct, .ledgers = ledgers};
    node->buffer = memset(aligned_alloc(4096, 4096), 1, 4096);
    for (int at = 0; at < FILE_BYTES; at += 4096) if (write(node->file, node->buffer, 4096) < 0) exit(1);
    fsync(node->file);
    if (direct) fcntl(node->file, F_SETFL, O_DIRECT);
    pair(&caller, &node->up);
    for (int i = 0; i < ledgers; i++) node->down[i] = start(0, direct);
    pthread_t thread;
    pthread_create(&thread, 0, serve, node);
    return caller;
}
static double now_us(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int count, char **arguments) {
    dir = count > 1 ? arguments[1] : ".";
    static double waits[6][ROUNDS * TURN];
    const char *names[] = {"buffered", "direct", "direct, O_DSYNC"};
    int fronts[6];
    for (int v = 0; v < 6; v++) fronts[v] = start(1 + v % 2, v / 2);
    for (int round = 0; round < ROUNDS; round++)
        for (int v = 0; v < 6; v++)
            for (int trip = 0; trip < TURN; trip++, usleep(1500)) {
                double began = now_us();
                put(fronts[v]), get(fronts[v]);
                waits[v][round * TURN + trip] = now_us() - began;
            }
    for (int v = 0; v < 6; v++) {
        qsort(waits[v], ROUNDS * TURN, sizeof(double), order);
        printf("%d ledger(s), %s: %.0f us\n", 1 + v % 2, names[v / 2], waits[v][ROUNDS * TURN / 2]);
    }
}
