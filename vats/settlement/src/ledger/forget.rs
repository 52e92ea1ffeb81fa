//! Deleting the tries that ended [long enough](crate::retention) ago, with the keys of their dated IDs.

use super::{Act, Ledger, keys::Key};
use crate::{SLICE_ROWS, party::Role};

impl Ledger {
    pub(super) fn read_clocks(&mut self) {
        if self.feed.is_another_second() {
            self.retention.read_clocks(&mut self.clocks);
            self.dating.note_lead();
        }
    }

    /// Goes on through the connections. Returns whether it has come to the end of them.
    pub(super) fn forget_slice(&mut self) -> bool {
        if !self.is_whole() {
            return true;
        }
        if !self.keys.items_floor.contains(&0) {
            self.keys.items_floor.insert(&0, &self.retention.floor);
        }
        let (horizon, mut room) = (self.retention.horizon(&mut self.clocks), 2 * SLICE_ROWS);
        while room > 0 {
            let Some((name, ended)) = self.tries.next_ended((self.swept + 1, 0)) else {
                self.swept = 0;
                return true;
            };
            let share = &ended.share;
            room = room.saturating_sub(share.moves.len());
            if ended.at > horizon {
                self.swept = name.0;
                continue;
            }
            if self.retention.forget(&share.id, horizon) {
                for it in share.debits() {
                    if self.keys.awaited_ids.remove(&(it.account, share.id.to_string())).is_some() {
                        self.log(&Act::EndAwait(it.account, share.id.to_string()));
                    }
                    if [Some(Key::Try(name)), Some(Key::Refunded)]
                        .contains(&self.key_of(&share.id, it.account))
                    {
                        self.free_key(&share.id, it.account);
                        self.forget_item(&share.id, it.account);
                    }
                }
            }
            self.tries.forget(name, ended);
        }
        false
    }
}
