"""A hub's one thread as a queue, in microseconds. Prints p50/p99 in ms for each order of service.

300 peers make two calls a swap. A tenth of swaps are its own clients', and wait for two answers.
"""

import heapq
import random
from collections import deque

CALL, DOOR, ANSWER, END = 14, 90, 50, 3e6
PEERS = CLIENTS = 300
SOURCES = 307


def arrivals(load):
    rng = random.Random(1)
    rate = load / (0.9 * 2 * CALL + 0.1 * (DOOR + 2 * ANSWER))
    weights = [(k + 1) ** -0.8 for k in range(PEERS)]
    at = 0
    for peer in rng.choices(range(PEERS), weights, k=int(rate * END)):
        at += rng.expovariate(rate)
        answer = (CLIENTS + 1 + peer % 6, ANSWER)
        if rng.random() < 0.1:
            yield at, at, ((CLIENTS, DOOR), answer, answer)
        else:
            yield at, at, ((peer, CALL), (peer, CALL))


def run(policy, load, stall):
    events, queues = list(arrivals(load)), [deque() for _ in range(SOURCES)]
    served, ready, waits = [0] * SOURCES, [], []
    floor, now, next_stall = 0, 0, 2.5e5

    def rank(source):
        if policy == "fair":
            return served[source]
        goes_first = policy == "answers" and source > CLIENTS
        return queues[source][0][0] - 1e9 * goes_first

    while events or ready:
        if now > next_stall:
            now, next_stall = now + stall, next_stall + 5e5
        if not ready:
            now = max(now, events[0][0])
        while events and events[0][0] <= now:
            event = heapq.heappop(events)
            source = event[2][0][0]
            queues[source].append(event)
            if len(queues[source]) == 1:
                served[source] = max(served[source], floor)
                heapq.heappush(ready, (rank(source), source))
        _, source = heapq.heappop(ready)
        floor, began = served[source], now
        while queues[source] and now < began + 60:
            _, born, steps = queues[source].popleft()
            now += steps[0][1]
            if steps[1:]:
                heapq.heappush(events, (now + 3000, born, steps[1:]))
            else:
                waits.append(now - born)
        served[source] += now - began
        if queues[source]:
            heapq.heappush(ready, (rank(source), source))
    waits.sort()
    return "/".join(f"{waits[len(waits) * p // 100] / 1e3:.0f}" for p in (50, 99))


for case in [(0.8, 20e3), (0.92, 20e3), (0.98, 0), (0.8, 60e3)]:
    print(case, {order: run(order, *case) for order in ("fair", "oldest", "answers")})
