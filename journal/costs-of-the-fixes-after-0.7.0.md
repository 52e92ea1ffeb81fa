# What the fixes after 0.7.0 cost

84afc2e8 and 9c37ada6 ran in turn, three times, on 32 AMD EPYC cores of a noisy host. Each cell has the runs in order. No invariant broke, no drill refused anything, and none was void.

| | 0.7.0 | 9c37ada6 |
|---|---|---|
| `main.toml`: p99, ms | 24.2, 43.3, 26.0 | 29.8, 47.7, 43.8 |
| Its `kernel_cpu_s` | 193, 236, 202 | 238, 216, 223 |
| With three copies: p99 | 26.2, 72.2, 34.1 | 28.0, 28.5, 30.1 |
| Their `kernel_cpu_s` | 275, 293, 295 | 297, 284, 290 |
| `bench settle --seconds 6 --overload-s 0 --lone 100` on four cores: thousands a second | 34.4, 32.2, 30.5 | 32.6, 34.7, 32.0 |
| Its `lone_p50_ms` | 4.0, 3.8, 4.6 | 5.9, 4.5, 5.0 |
| `bench pay --seconds 5` on four cores: `payments_per_s` | 2,715, 5,449, 6,864 | 5,753, 4,684, 5,815 |
| `bench overload --clients streams --links near --times 2`: `goodput_ratio` | 0.23, 0.46, 0.29 | 0.78, 1.01, 0.88 |
| Its `calm_after_s` | Never, in 8 s | 2, 2, 1 |
| With `--times 5`: `goodput_ratio` | No run ended in 55 s | 0.72, 0.75, 0.62 |
| Its `calm_after_s` | | 3, 2, 7 |

- Only overload clearly gained, and it still misses its 0.9 in five of six trials.
- One copy's p99 and a lone swap were slower in all three pairs. Three noisy runs do not confirm that, and it was not traced. The later drill also has one more kernel, for its directory.
- Every drill misses its p99 of 15 ms. Each commit once passed the limit of 256 MiB with three copies, by 1 and 2.
