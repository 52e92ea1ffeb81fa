# A first burst was taken for distance

**Found by** `test_under_a_standing_delay_new_calls_pass_old_ones…[typescript]`, which failed in 4 of 36 runs, six at a time on three cores. No late call got through.

**Cause.** A library holds new requests while its ping is later than the fastest so far. The first ping left 100 ms after the first request, so it waited behind the whole burst, and its delay became the "fastest". The next ping was then not late until as long again had passed, and by then seconds of requests had been written. The Rust, TypeScript and Java libraries all did so.

**Fix.** A stream's first ping goes ahead of its first request. It costs one line for each connection. Timing the handshake would also have worked, but counts TCP's and TLS's round trips too, and needs the dial and the stream to share a clock.

**Tests.** `a_first_burst_is_not_taken_for_distance` in Rust and TypeScript, and `HoldingTest` in Java. The scenario's limits and timing are unchanged.
