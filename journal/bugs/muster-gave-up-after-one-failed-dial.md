# Among many absent members, one failed dial could leave an old disk unfenced
- **Found by:** a review of the [limits on a muster's dials](../starting-together.md). The model in its tests then showed it.
- **How it showed:** With 299 members unheard, only 64 were dialled a second time before the muster ended. So a member that had seen more, and was up throughout, went unheard if its one dial was reset or lost a packet.
  So did one that had a connection at its turn, which then closed with no hello. The old disk would have answered clients.
- **Cause:** Repeats are 25 ms apart, and the muster ends a second after the last first dial.
- **Fix:** With over 32 unheard, a member whose first turn came to nothing goes to the back of the line once, and the last second begins after that.
- **Cost:** A start among hundreds of absent members dials each twice. By reckoning, that adds 1.5 s if 600 are cut off.
- **Test:** `a_member_whose_first_turn_comes_to_nothing_is_dialled_again_however_many_are_away`, seen to fail without the fix. Three counts in its neighbours now allow for the second turn.
