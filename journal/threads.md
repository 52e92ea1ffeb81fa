# Which thread syncs, and which has the sockets

## The problem

In `main.toml` the busiest kernel's thread was 98% full, with sockets, TLS and HTTP a third of its work. The other eleven had the opposite trouble. Since
[a hung disk once silenced a kernel](bugs/hung-disk-unseen.md), each sync went to another thread and back, and the kernel woke for every packet meanwhile.

## The design

Each [earlier trial](hub-thread.md) moved sockets between threads, which needs a rule for each socket. Here nothing moves but who drives the runtime that
has them all. And the kernel's thread syncs for itself again, but first leaves the whole loop where a new thread can take it.

| A way to sync with no hand-over | Verdict |
|---|---|
| `io_uring` | Its `fsync` runs on one of Linux's own threads, so the wake-ups remain. Not built. |
| Another thread answers health checks and pings during a hang | It needs a second copy of all that they read. Not built. |
| **Another thread takes the whole loop** | One `unsafe impl Send`, and ten wake-ups a second while there are syncs |
