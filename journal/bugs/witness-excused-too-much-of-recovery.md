# The witness excused more of a recovery than the contract allows
- **Found by:** the independent reading of the tests.
- **How it showed:** by reading.
- **Fix:**

  | The witness | Now |
  |---|---|
  | Took any refund that named `reopen` | It takes none. That hid [a bug](refused-release-refunded-at-a-closed-ledger.md). |
  | Lost a ledger only under tellers | Two stories lose one under direct legs, before the decision and after it. |
  | Reopened each new ledger at once | A first ledger must be open by itself. One at a wiped kernel must take no leg under load until `reopen`, and its escrow must refuse `connect`. |
  | Never wiped one kernel while it moved another | The story `a_move_while_a_peer_is_wiped` does. The wiped peer cannot say what it had seen, so the moved store must wait, and the manual's steps must then conserve money. The storm still strikes them in turn, since its judge knows no new incarnation that keeps its vats. |

- **Cost:** None.
