# Six million waiting calls to the shipped ledger take over 60 s
- **Found by:** the measuring of what the fixes cost (case scale/303; row 3.3).
- **How it showed:** `bench backlog --load payments` settled after 65 to 72 s on an idle machine.
- **Cause:** both kernels' threads are full. A profile beside 0.4.0 shows nothing that spins. Half of the growth is in the vats,
  which read back what they write, and the rest is spread thinly.
- **Fix:** `#[record]` proves, field by field, that a plain value comes back equal and holds no `Cell`. Such a value is not read back when it is written or passed to
  `tail!`, nor compared around a read. In a short record, a field of an unknown type is read back by itself. Counting such calls as more than one entry
  would also keep the 60 s, but refuse the brief's sixth million.
- **Still open:** With that, three runs on an idle machine took 64 to 65 s, and 0.4.0 took 45 to 46. A second profile was as flat as the first.
- **Test:** `only_a_value_that_is_shown_to_come_back_is_spared_the_reading` in crates/testkit/tests/sdk/plain.rs, and the case.
- **Cost:** None. A swap takes 184,000 fuel in place of 244,000; 0.4.0 took 136,000. One of these payments takes 52,000 in place of 71,000; 0.4.0 took 40,000.
