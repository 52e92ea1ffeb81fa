//! Deleting the tries that ended [long enough](crate::retention) ago, with the keys of their dated IDs.
//!
//! A *pass* goes through every connection's tries that are apart, and then through their batches. A batch goes as a whole.

use vatkeep_sdk::prelude::*;

use super::{Act, Ledger, TryName, keys::Key, lines::declare_lines, share::PackedShare};
use crate::{id::Id, party::Role};

/// The legs that one call deals with. A row counts for at least so many.
const SLICE_LEGS: usize = 1000;
const ROW_LEGS: usize = 5;

const DAY_MS: u64 = 24 * 3600 * 1000;

/// The ID of a payment in ISO 20022 is a UUID that is dated at midnight. It may be new all that day, in any time zone.
pub(super) fn day_of(id: &Id) -> Option<Time> {
    id.date().filter(|date| matches!(id, Id::Uuid(_)) && date.0 % DAY_MS == 0)
}

impl Ledger {
    pub(super) fn is_of_a_kept_day(&self, id: &Id) -> bool {
        day_of(id).is_some_and(|day| self.keys.day_floor.get(&0).is_some_and(|floor| day > floor))
    }

    /// Whether its keys may go. If its day may not be over, and the bank takes payments with details, they stay as an undated ID's do.
    fn forget_id(&mut self, id: &Id, horizon: Time) -> bool {
        if let Some(day) = day_of(id).filter(|day| *day <= horizon) {
            if now().0 < day.0 + 2 * DAY_MS && self.deadlines.are_used() {
                return false;
            }
            if self.is_of_a_kept_day(id) {
                self.keys.day_floor.insert(&0, &day);
            }
        }
        self.retention.forget(id.date(), horizon)
    }

    pub(super) fn read_clocks(&mut self) {
        if self.feed.is_another_second() {
            self.retention.read_clocks(&mut self.clocks);
            self.dating.note_lead();
        }
    }

    /// Goes on with the pass. Returns whether it has come to its end.
    pub(super) fn forget_slice(&mut self) -> bool {
        if !self.is_whole() {
            return true;
        }
        if !self.keys.items_floor.contains(&0) {
            self.keys.items_floor.insert(&0, &self.retention.floor);
        }
        if !self.keys.day_floor.contains(&0) && self.deadlines.are_used() {
            self.keys.day_floor.insert(&0, &self.retention.floor);
        }
        let (horizon, mut room, mut dated) =
            (self.retention.horizon(&mut self.clocks), SLICE_LEGS, Vec::new());
        let (mut is_at_batches, mut from) = self.tries.swept.get(&0).unwrap_or_default();
        let mut is_done = false;
        while room > 0 && !is_done {
            let next = self.tries.forget_next((self.swept + 1, from), is_at_batches, horizon);
            let Some(((connection, last), shares)) = next else {
                (is_done, is_at_batches, self.swept, from) = (is_at_batches, !is_at_batches, 0, 0);
                continue;
            };
            (self.swept, from) = if shares.is_empty() { (connection, 0) } else { (connection - 1, last) };
            room = room.saturating_sub(ROW_LEGS.max(shares.iter().map(|(_, share)| share.moves.len()).sum()));
            declare_lines(shares.len() as u64);
            let has_keys = |(_, share): &(_, PackedShare)| self.forget_id(&share.id, horizon);
            dated.extend(
                shares.into_iter().filter(has_keys).map(|(number, share)| ((connection, number), share)),
            );
            if is_spent() {
                break;
            }
        }
        self.tries.swept.insert(&0, &(is_at_batches, from));
        if !dated.is_empty() {
            self.forget_keys(&dated);
        }
        is_done
    }

    pub(super) fn forget_request(&mut self, id: &Id, account: u64) {
        let is_held = matches!(self.key_of(id, account), Some(Key::Try(name)) if self.tries.is_held(name));
        if id.date_as_request().is_some() && !is_held {
            self.keys.logged.remove(&self.key_name(id, account));
            self.remove_key(id, account);
        }
    }

    fn forget_keys(&mut self, tries: &[(TryName, PackedShare)]) {
        let debits =
            || tries.iter().flat_map(|(name, share)| share.debits().map(|it| (*name, &share.id, it.account)));
        self.keys.stage(debits().map(|(_, id, account)| self.key_name(id, account)).collect());
        let is_usual = self.keys.has_only_usual();
        for (name, id, account) in debits() {
            if !is_usual && self.keys.awaited_ids.remove(&(account, id.to_string())).is_some() {
                self.log(&Act::EndAwait(account, id.to_string()));
            }
            if [Some(Key::Try(name)), Some(Key::Refunded)].contains(&self.key_of(id, account)) {
                if is_usual {
                    self.remove_key(id, account)
                } else {
                    self.keys.logged.remove(&self.key_name(id, account));
                    self.free_key(id, account)
                }
                self.forget_item(id, account);
            }
        }
        self.keys.write_staged();
    }
}
