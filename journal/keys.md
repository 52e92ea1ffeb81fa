# Where outcomes are kept

## The problem

An outcome was a row under its URL and idempotency key, and a timer listed the keys again to delete them a day later.
With random UUIDs that row is in random order. Sorted runs made it cheap to prove absent and to write once, but every
merge writes it again: a token, 36 bytes of key, a hash of the call and the outcome. Expiry read each row before it
deleted it, which on an old store is a read of the disk for each key.

## Options

`vatkeep-lab bench aged --settlements 1200000 --accounts 20000 --seconds 1 --no-upkeep`, once each and side by side, on
a shared 32-core machine with a load of over 100. So only the counts mean much.

| | Bytes written for each swap | Store | Swaps a second, growing |
|---|---|---|---|
| The outcome under its key, deleted without a read (`alternatives/outcomes-under-keys.patch`) | 3,600 | 563 MiB | 8,400 to 10,000 |
| A 16-byte hash that points to the outcome, which lies in its timer | 3,236 | 515 MiB | 8,500 to 9,900 |

The second was chosen. The row in random order is about 26 bytes, and the outcome is written once, in order. It should
gain more as the store grows and rows are merged more often; that was not measured.

Dropping a whole generation of keys at once, with no delete for each, was not built. It needs a look-up in every live
generation, and a range delete that the log and the checkpoint do not have.

## What it costs

- A look-up of an old key is two reads where it was one. Repeats mostly come within seconds, from memory.
- Keys that sort by time used to be cheaper than random ones, and now cost the same. Users often cannot choose.
- A recount walks the timers, and so now reads every kept outcome.

The hash is SipHash-2-4 with 128 bits, keyed by the URL's token. It needs no stored secret, so it is the same in every
incarnation, and a client who searched for a collision could only find one among its own keys.

## Reads

A call with no key cost a record for two reasons: its result was a promise's row, and every crank asked for a record
because it had drawn IDs. The IDs of a crank that made nothing are seen by no one, and random numbers are keyed by each
boot. So the result gets its row only when the crank turns out to have done something.

Hiding the row afterwards, by forgetting that its table had changed, would have been less code. But the table's list of
changed rows would grow until something else wrote a record, and under reads alone nothing does.
