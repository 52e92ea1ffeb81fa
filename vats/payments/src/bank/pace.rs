//! When a bank's lots leave. They are [spaced](crate::spacing) by what the hub takes to pay, and those that wait meanwhile leave as one.

use vatkeep_sdk::prelude::*;

use super::{Bank, clerk, trips::Client};
use crate::{
    parts::MOST_LISTED,
    spacing::{PLENTY, Spacing},
};

#[record(compact)]
#[derive(Default)]
pub(super) struct Pace {
    pub spacing: Spacing,
    /// The first of the lots that wait, and how many orders they have.
    first: Option<u64>,
    orders: usize,
}

impl Bank {
    /// Whether a new lot of so many orders leaves at once, by itself. If not, it must [wait](Self::hold_lot). None overtakes another.
    pub(super) fn may_go_now(&mut self, this: Ref<Self>, orders: usize) -> bool {
        if self.pace.orders + orders > MOST_LISTED {
            self.release_lots(this);
        }
        let may_go = self.pace.first.is_none() && (orders >= PLENTY || self.pace.spacing.due().is_none());
        if may_go {
            self.pace.spacing.note_leaving();
        }
        may_go
    }

    pub(super) fn hold_lot(&mut self, this: Ref<Self>, lot: u64, orders: usize, client: Client) {
        self.lots.waiting.insert(&lot, &client);
        let is_first = *self.pace.first.get_or_insert(lot) == lot;
        self.pace.orders += orders;
        match self.pace.spacing.due().filter(|_| self.pace.orders < PLENTY) {
            None => self.release_lots(this),
            Some(due) if is_first => clerk::release(this, lot, due),
            Some(_) => {}
        }
    }

    /// For the lots that have waited since this one, unless they have left.
    pub(super) fn end_gap(&mut self, this: Ref<Self>, first: u64) {
        if self.pace.first == Some(first) {
            self.release_lots(this);
        }
    }

    pub(super) fn release_lots(&mut self, this: Ref<Self>) {
        let Some(first) = self.pace.first.take() else { return };
        let waiting = Vec::from_iter(self.lots.waiting.iter_from(&first));
        self.lots.waiting.set_many(waiting.iter().map(|it| (it.0, None::<Client>)));
        self.pace.orders = 0;
        self.pace.spacing.note_leaving();
        self.set_out_together(this, &waiting);
    }
}
