//! Deleting what has ended, and with a queued payment its notes, which its ledger and the directory keep too.
//!
//! An old backup may still have such a payment as queued. So the notes stay until its deadline, unless it has a line.

use vatkeep_sdk::prelude::*;

use super::{Bank, History, Note, OrderKey, log::State};
use crate::{SLICE_ROWS, messages::Outcome};

/// The IDs of a queued payment's notes, in their order, and the latest deadline that they give.
#[record(compact)]
#[derive(Default)]
pub(super) struct Noted {
    ids: Vec<u64>,
    pub deadline: Time,
}

/// Those IDs once it is pruned, and its key unless it was paid.
pub(super) type Spent = (Vec<u64>, Option<OrderKey>);

impl Bank {
    pub(super) fn file_note(&mut self, note: &Note, id: u64) {
        self.file_if_dated(note, id);
        if let Note::State(_, State::Order { key, outcome, deadline: Some(deadline), .. }) = note
            && let Some(mut noted) =
                self.noted.get(key).or((*outcome == Outcome::Queued).then(Noted::default))
        {
            noted.ids.push(id);
            noted.deadline = noted.deadline.max(Time(*deadline));
            self.noted.insert(key, &noted);
        }
    }

    /// Returns whether there was nothing to delete.
    pub(super) fn prune_slice(&mut self, before: Time) -> bool {
        let old = Vec::from_iter(self.ended.iter().take_while(|(key, _)| key.0 < before).take(SLICE_ROWS));
        for (key, (account, id)) in old.iter().sliced() {
            self.ended.remove(key);
            match account {
                Some(account) => self.prune_order(&(*account, id.clone()), key.1),
                None => self.prune_request(id),
            }
        }
        let is_done = old.is_empty() && self.drop_spent_notes() && self.lots.prune(before);
        is_done && self.history.update(|it| it.prune(before)) && self.notices.update(|it| it.prune(before))
    }

    fn prune_order(&mut self, key: &OrderKey, serial: u64) {
        let ended = self.orders.get(key).map(|it| it.payment).filter(|it| it.outcome.is_final());
        let is_paid = ended.as_ref().is_some_and(|it| it.outcome == Outcome::Committed);
        ended.inspect(|it| History::keep_if_return(self.history, it));
        self.forget_order(key);
        if !self.orders.contains(key)
            && let Some(Noted { ids, deadline }) = self.noted.remove(key)
        {
            let (time, unpaid) = if is_paid { (Time(0), None) } else { (deadline, Some(key.clone())) };
            self.spent_notes.insert(&(time, serial), &(ids, unpaid));
        }
    }

    pub(super) fn drop_notes(&self, ids: &[u64]) {
        ids.chunks(page_of(SLICE_ROWS)).for_each(|ids| _ = self.place.party.call::<()>("drop_notes", (ids,)));
    }

    fn drop_spent_notes(&mut self) -> bool {
        let due =
            Vec::from_iter(self.spent_notes.iter().take_while(|(key, _)| key.0 < now()).take(SLICE_ROWS));
        for (place, (_, unpaid)) in &due {
            self.spent_notes.remove(place);
            // If it was refused, the ledger has no try with which to forget that it was awaited.
            if let Some(key) = unpaid.as_ref().filter(|it| !self.orders.contains(it) && !self.is_arriving(it))
            {
                _ = self.place.party.call::<()>("end_await", (key.0, &key.1));
            }
        }
        self.drop_notes(&Vec::from_iter(due.iter().flat_map(|(_, (ids, _))| ids).copied()));
        due.is_empty()
    }
}
