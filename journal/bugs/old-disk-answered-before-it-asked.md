# A single copy answered from a rolled-back disk while a peer that could fence it was in reach
- **Found by:** reading what case record/13 really needs. Its proof that no fix exists holds only when no peer saw the lost history.
- **How it showed:** Clients got old balances, and timers and queued calls ran, until the first handshake. If the old disk had no business with the member that
  saw more, that could be half a minute later, or never. Meanwhile it gave marks to other members, which would then fence the newer store too.
- **Cause:** A boot served at once, and dialled only the peers that its own rows wanted.
- **Fix:** The muster, in crates/engine/src/muster.rs. It is in the engine because every input and output passes there, so no part of the kernel can forget it.
- **Choices:**
  - Links open during it, with batches and acknowledgements held back. Probing first, as a backup does, would double the handshakes of a restart.
  - Members that the store has no business with are only probed. A link would leave a row for each at both ends, for ever.
  - A refused dial does not excuse a member, which may be behind a firewall and about to dial us.
  - The second is counted in 20 beats, and prolonged while first dials get through. A plain deadline would take a slow machine's own queue of
    handshakes for silence.
  - A new incarnation does not muster. It has no history that a peer can have seen more of, and 1,000 kernels that begin together would make a million handshakes.
- **Test:** lab/sim/tests/scenarios/muster.rs and crates/cli/tests/node/muster.rs.
- **Cost:** A restart takes a second while any member is away, and one TLS handshake for each member.
- **Left:** See [lone-disk-rolled-back](lone-disk-rolled-back.md).
