# Changing the peer protocol

0.3.0 closes a connection on any other preface, any unknown frame, and any byte after a known one. Members upgrade one by
one, and may go back.

| Option | Why not, or why |
|---|---|
| Send version 2, and redial with 1 if refused | A wasted connection each time, a violation in the old peer's log and metrics, and a memory of the peer's version that goes stale |
| Hide a flag in the greeting, in the window's size or the serial number | It works, once, and gives a number a second meaning for ever |
| A version for each member in the roster | Every upgrade would be an edit of 600 rosters |
| ALPN | Chosen. rustls ignores an offer when it has no list, and makes none. It costs no round trip, and the handshake authenticates it. |

Outboxes hold encoded entries, so an entry of version 2 stored for a peer that then went back would block its stream. The
rule is that an outbox holds only version 1, and later forms are made as entries are read for sending.

A call can be withdrawn in version 1 too, by sending it to a promise that does not exist. The old peer would answer
`BadTarget`, and the sender would have to guess that this meant expiry. Admission already bounds what waits for an old peer,
so it gets the whole call.

An expired call is rejected as `Overdue`, *did not run*, and a late one refused as `OutboxFull`. A new code would have
to be translated for old peers, and for deployed modules, which index a table of codes and would trap.

A link of version 1 refuses the later frames and entries just as 0.3.0 does, so the simulator finds any that leak, with
no old program.

## Version 3

Version 2 came to hide four meanings in older fields, so that 0.5 needed no new version. Version 3 names them, and turns the rule for outboxes
round: they hold the newest version, and `wire/src/v2.rs` translates what crosses a connection of version 2, both ways. The other way, every link
would pay for a translation for ever, in place of the few that are in a rolling upgrade. Version 3 only adds variants, so a stored outbox is not rewritten.
Pins and traces' IDs still carry version 2's bits, which only the translation reads: a pin comes back in a `Release`, and a trace may pass a relay of 0.5.

Version 1, and all that told 0.4 from 0.5, is deleted. Release 0.4 offers version 2 too, and its `Known` frame is now a violation.
