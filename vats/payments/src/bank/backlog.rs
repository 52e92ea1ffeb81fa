//! Version 0.6 wrote no notes of orders or requests, so an upgraded bank writes them, once.

use vatkeep_sdk::prelude::*;

use super::{Bank, OrderKey, log, queue::Turn};
use crate::{Outcome, RequestState, SLICE_ROWS};

/// What is left: those after this one.
#[record]
pub(super) enum Backlog {
    /// In its own order, since a restore queues them in that of their notes.
    Queue(Option<Turn>),
    Orders(Option<OrderKey>),
    Requests(Option<String>),
    Nothing,
}

impl Default for Backlog {
    fn default() -> Self {
        Self::Queue(None)
    }
}

impl Bank {
    /// Notes a slice, unless the log may have later states. Returns whether there was nothing to do.
    pub(super) fn note_backlog(&mut self) -> bool {
        self.backlog = match &self.backlog {
            Backlog::Nothing => return true,
            _ if !self.review.has_ended() => return true,
            Backlog::Queue(after) => {
                let queue = Vec::from_iter(self.queue.iter_after(after.as_ref()).take(page_of(SLICE_ROWS)));
                queue.iter().for_each(|(turn, id)| self.record(&log::of_order(&(turn.0, id.clone()))));
                queue.last().map_or(Backlog::Orders(None), |(turn, _)| Backlog::Queue(Some(*turn)))
            }
            Backlog::Orders(after) => {
                let mut orders =
                    Vec::from_iter(self.orders.iter_after(after.as_ref()).take(page_of(SLICE_ROWS)));
                for (key, kept) in &orders {
                    let is_in_no_book = match kept.payment.outcome {
                        Outcome::Requested | Outcome::Refused => true,
                        // One with a deadline was open, and a ledger has neither its terms nor why it ended.
                        Outcome::Refunded => {
                            kept.payment.deadline.is_some() || self.claim_if_free(&kept.payment)
                        }
                        Outcome::Queued | Outcome::Pending | Outcome::Committed => false,
                    };
                    if is_in_no_book {
                        self.record(&log::of_order(key));
                    }
                }
                orders.pop().map_or(Backlog::Requests(None), |(key, _)| Backlog::Orders(Some(key)))
            }
            Backlog::Requests(after) => {
                let mut requests =
                    Vec::from_iter(self.sent.iter_after(after.as_ref()).take(page_of(SLICE_ROWS)));
                for (id, _) in requests.iter().filter(|(_, it)| it.state != RequestState::Paid) {
                    self.record(&log::of_request(id));
                }
                requests.pop().map_or(Backlog::Nothing, |(id, _)| Backlog::Requests(Some(id)))
            }
        };
        false
    }
}
