# Long cranks

## The problem

Nothing interrupts a step. A vat that walks a large table until its fuel ends holds the kernel's thread for tens of
milliseconds a call, and no order of turns can hide that from bystanders. Resting it afterwards makes the stalls rarer,
but no shorter.

| Option | |
|---|---|
| Longer rests | Leaves each stall, freezes the vat's other methods, and misses long cranks that succeed. Kept as it was. |
| Price host calls and memory in fuel, to bound a crank at a few milliseconds | Breaks vats that follow the documented limits. Not built. |
| Suspend the crank on the kernel's thread, with Wasmtime's fibers | Page faults and the reset of a large memory stay on the thread. Not built. |
| Run it elsewhere, and start it again with a tape of answers at each new read | Quadratic for a walk. Not built. |
| **Run it on another thread, and answer its calls to the host between steps** | Tables stay on one thread, and the draft lasts from turn to turn. |

Fuel decides which methods go aside, so the choice repeats in the simulator. Each 500,000 fuel of a long crank sends one
more of that method's cranks aside. A fixed time would have made a busy method with one long call pay for a minute.

## What went wrong first

- One question for each entry of a map is cheap only while both threads have a core. On an overloaded machine a walk of
  20,000 entries took 7 s, against 50 ms on the kernel's thread. A walk now reads up to 128 entries ahead, and each is
  charged when the crank takes it. That walk then took 50 to 130 ms there, and 0.2 s on one core. That is still slow for
  a listing of many pages, so a method whose cranks commit after about a thousand calls to the host stays on the kernel's thread.
- A crank was charged the time from its start to its end, so a pause of the machine made its vat look swamped and shed
  calls. One seed in 500 found it. It is now charged at most a nanosecond for each unit of fuel.

## The first long crank, and long walks

At first a method went aside only after one long crank on the thread, and came back if its cranks committed after many
calls to the host. So each new method stalled everyone once, and a walk that succeeded did so at every call.

A crank is a draft, so the cure for cold rows serves here too: it gets 2 million fuel on the thread, and is dropped and run
aside if that is not enough. That wastes about a millisecond for each method that turns long. The entries of a walk no
longer count as calls, since they come up to 128 to a question.

`vatkeep-lab bench hog --seconds 6` on an idle 32-core Zen 3, once, at `7c10eb9`:

| Beside | Bystanders' p99, ms |
|---|---|
| Nothing | 6.8 |
| A walk of memory until the fuel ends | 7.7 |
| A walk of a map until the fuel ends | 9.8 |
| A walk of 20,000 entries that commits | 11.3 |

## What is left

A method that commits after many look-ups or changes comes back to the thread after its first long crank. Aside, each of
those is a question, and with two cores each question costs two wake-ups. A crank whose last rows turn out to be cold is run
again from its start.

## On a machine that is short of cores

Aside, each question waits for two threads to be given a core. The limit of 1,024 questions assumed that this takes microseconds. The independent check,
run at eight times the machine's cores, found a listing of 503 settlements that took 8 ms alone and 6 to 7 s there, every time, with its vat parked. Quick calls
that followed a long one of their method were shed for the same reason.

A run aside now notes how much longer it took than ten times its own work. Past half a second, a method that commits after 16 look-ups stays on the kernel's thread
for a minute. Past 20 ms, a short crank ends its method's spell aside; the next trial costs at most 2 million fuel. A run that waited for rows
is not judged, since on the thread it would start again at each miss. The first starved run is still slow.
