//! Deleting the tries that ended [long enough](crate::retention) ago, with the keys of their dated IDs.

use super::{Act, Ledger, keys::Key, tries::Ended};
use crate::{SLICE_ROWS, packing::unpack, party::Role};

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
            let Some((name, row)) = self.tries.ended.iter_from(&(self.swept + 1, 0)).next() else {
                self.swept = 0;
                return true;
            };
            let Ended { share, at, end, tag } = unpack(&row);
            room = room.saturating_sub(share.moves.len());
            if at > horizon {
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
            if share.leg_count == 0 && share.id.as_bytes() == crate::wire::DEAL_FACT.as_bytes() {
                let share = crate::wire::Share { sealed: Default::default(), ..share };
                let at = super::tries::first_ended(&row).at;
                self.tries.deal_facts.insert(&name, &crate::packing::pack(&Ended { share, at, end, tag }));
            }
            self.tries.ended.remove(&name);
            self.tries.forgotten.insert(&name.0, &self.tries.forgotten.get(&name.0).unwrap_or(0).max(name.1));
        }
        false
    }
}
