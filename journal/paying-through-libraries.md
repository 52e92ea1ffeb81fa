# What `pay` costs each client

**Problem.** Python paid about 600 a second. Nothing said whether the other libraries were bound by themselves or by the kernels.

One process paid by alias and name for 4 s, on `up --banks`. The machine had a load of 70 on 32 cores, so the kernels bound every client that used a stream. Trust the CPU times, and those roughly.

| Client | Open calls | Payments a second | Its own CPU, µs each |
|---|---|---|---|
| Python, a thread for each call | 64 | 360; 303 | 628; 801 |
| Plain HTTP/1.1, from Node.js | 500 | 1,571 | 236 |
| Java, in its second 4 s. In its first: 2,167 and 716. | 2,000 | 4,761 | 218 |
| TypeScript | 2,000 | 4,473 | 47 |
| **Python, `pay_all`** | 2,048 | 4,161 | 49 |

`clients/python/tests/bench_pay.py` times Python's two ways, and checks each answer. Two later runs, with stores in memory and a load of 50, gave 1,371 and 1,197 a second from 64 threads, and 20,005 and 19,342 by `pay_all`, at 36 to 38 µs each.

Rust was not timed here. It is the client of `bench pay`, and [takes about 12 µs](client-packets.md).

| Option for Python | |
|---|---|
| A leaner reader of HTTP than `http.client` | It keeps a thread and a request for each call, so plain HTTP's row is about the best that it could do |
| Every call over a stream, as in the other libraries | A second implementation of failover, forks and greenlets, and a caller would still need a thread for each open call |
| **A list, whose first tries go over a stream** | Chosen. Whatever gets no result is repeated by the existing code, under the same key, so the stream needs no retries of its own. |

Values also skip the search for special keys where a text has no `$`. That was not timed by itself, and does not show beside a thread's cost: the two figures of the first row are from before and after.

**Left.** A list of which most calls fail is as slow as threads, since each failure is fetched again. Java's figure includes its compiler, and was not profiled.
