# A member could fill outboxes, queues and tables with what no limit refuses
- **Found by:** the independent test of peers (case peers/06; row 3.9), and review of its other fixes (case peers/90).
- **How it showed:** A member that called and never acknowledged grew its outbox without end. Forged handoffs filled the outbox to
  an absent kernel, so that sends to healthy ones were refused. Flushes and new incarnations were not counted.
- **Cause:** Answers, claims, flushes and pairs always have room, and none was charged to the member that caused it.
- **Fix:** Each member has an account. Simply to stop taking its entries would let two honest kernels with full outboxes wait on each
  other for ever, so past its share of answers one entry is taken for each that it acknowledges: what one kernel takes pays for
  what the other takes. A copied store takes nothing until it is confirmed, so the mark of a member that waits is saved all the same. Calls that would add claims for an absent home are refused, and take no hold there.
  To hold a member's stream when a passed promise or a flush would add more was tried, and taken out: one absent kernel then stopped
  two sound ones (case core/202). Those two ways to fill an absent kernel's outbox are not bounded.
- **Test:** in lab/sim/tests/scenarios/nonsense/account.rs.
- **Cost:** An honest member whose messages have caused 762,500 claims to homes that the taker cannot reach has further such calls
  refused. Each mention of an object that the taker does not keep is one. Accounts begin again at each boot, and a retired member's claims stay
  in an absent home's outbox until that returns.
