# Where CI's time goes

**Problem.** `.ci/run` took 27 minutes on a fresh machine with 32 cores, and should take under 25. One run at 510e1094, on another such machine with a load of about 50, took 1,132 s:

| Part | Seconds |
|---|---|
| Installing tools | 59 |
| Building the tests | 262 |
| The test programs, one after another | 684: `commands` 176, whose only test over a minute is the tutorial's; `drill` 137; `witness` 73; `bench` 56; the suites on a simulated clock 101 |
| Beside those two: Clippy, and then the two installs | 311 + 267 + 237, which ended only 45 s before the tests |
| Clients, Python, the release and the known issues | 127 |

| Option | Gain, reckoned from that run | Verdict |
|---|---|---|
| Clippy and each install in a folder of their own, at once | None by itself, but without it the tests could gain only 45 s. They shared almost nothing: they compiled 470, 384 and 452 crates. | Taken |
| A second `cargo test` for the simulated suites and the tutorial, now the manual ([`.ci/lane`](../.ci/lane)) | About 200 s | Taken. Crowding cannot fail the former. |
| The last part beside the tests | 127 s | Not taken: it adds real kernels beside tests that wait on real clocks. It is the next step if one is needed. |
| All test programs at once, as nextest runs them | About 450 s | Not taken, for that reason, and since it is not the README's command |
