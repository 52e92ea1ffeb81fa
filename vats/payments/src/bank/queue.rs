//! Open orders: payments that wait for funds, and requests that wait for their payer.
//! Each account that has any has one errand, which [serves](super::service) them.

use vatkeep_sdk::prelude::*;

use super::{Bank, Kept, Payment, errand::Task, log, parse_cursor, service::Service};
use crate::{Page, SLICE_ROWS, messages::Outcome, page_rows};

pub(super) const FURTHEST_DEADLINE: Duration = Duration::from_secs(366 * 24 * 3600);
/// The start of 2020. A smaller number is a span, or in seconds.
pub(super) const EARLIEST_TIME: Time = Time(1_577_836_800_000);

/// A page that takes more slices than this is cut short.
const MOST_SLICES: usize = 16;
const MOST_IN_SLICE: usize = 2 * SLICE_ROWS;

/// An account, a rank that falls as the priority rises, and a serial number.
pub(super) type Turn = (u64, u64, u64);

/// An account, a deadline and a serial number.
pub(super) type Due = (u64, Time, u64);

pub(super) fn check_deadline(deadline: Time) -> Result<()> {
    ensure!(
        (EARLIEST_TIME..=now() + FURTHEST_DEADLINE).contains(&deadline),
        "give a time within a year from now, in milliseconds since 1970"
    );
    Ok(())
}

impl Kept {
    pub(super) fn turn(&self) -> Option<Turn> {
        Some((self.payment.account, (u8::MAX - self.payment.priority?).into(), self.serial))
    }

    pub(super) fn due(&self) -> Due {
        (self.payment.account, self.payment.deadline.unwrap_or(Time::NEVER), self.serial)
    }
}

impl Bank {
    pub(super) fn open_order(&mut self, this: Ref<Self>, kept: Kept) -> Result<Payment> {
        self.check_informed()?;
        self.contest(&kept.payment, self.order(&kept.payment.key()).as_ref());
        let payment = self.enqueue(this, kept);
        self.record(&log::of_order(&payment.key()));
        Ok(payment)
    }

    /// Takes an order's state from the log.
    pub(super) fn recover_order(&mut self, this: Ref<Self>, kept: Kept) {
        let key = &kept.payment.key();
        let known = self.orders.get(key);
        if known.as_ref().is_some_and(|it| it.payment.outcome.is_final() || it.payment == kept.payment) {
            return;
        }
        self.unrecorded.remove(&log::of_order(key));
        let open = known.filter(|it| it.payment.is_open()).inspect(|it| self.dequeue(it));
        if kept.payment.is_open() {
            self.enqueue(this, kept);
        } else {
            if kept.payment.outcome == Outcome::Refunded {
                self.sendings.remove(key);
                self.claim_if_free(&kept.payment);
            }
            // Of a request that version 0.6 ended, the log has only the end.
            if super::requests::parts(&key.1).is_some() && !self.payers.contains(&key.1) {
                self.payers.insert(&key.1, &key.0);
            }
            self.keep_end(&kept, open.is_some());
        }
    }

    fn enqueue(&mut self, this: Ref<Self>, kept: Kept) -> Payment {
        let kept = Kept { serial: self.next_serial(), ..kept };
        let key @ (account, id) = &kept.payment.key();
        self.orders.insert(key, &kept);
        self.deadlines.insert(&kept.due(), id);
        match kept.turn() {
            Some(turn) => {
                self.queue.insert(&turn, id);
                self.turn_back(&kept);
                self.turn_back_those_behind(turn);
                self.newcomers.insert(account, &self.newcomers.get(account).map_or(turn, |it| it.min(turn)));
            }
            None => {
                self.requested.insert(key, &());
                self.payers.insert(id, account);
                self.notices.update(|notices| notices.add(Some(&kept.payment), None));
            }
        }
        if !self.nudge(*account) {
            self.watched.insert(account, &Promise::open_until(Time::NEVER));
            self.begin_errand(this, Task::Serve(Service::of(*account)));
        }
        kept.payment
    }

    pub(super) fn dequeue(&mut self, kept: &Kept) {
        self.deadlines.remove(&kept.due());
        match kept.turn() {
            Some(turn) => {
                self.queue.remove(&turn);
                self.end_wait_for_limit(turn.0);
                self.forget_turn(turn, &kept.payment.id);
            }
            None => _ = self.requested.remove(&kept.payment.key()),
        }
        self.nudge(kept.payment.account);
    }

    /// Returns whether the account has an errand.
    pub(super) fn nudge(&self, account: u64) -> bool {
        self.watched.get(&account).inspect(|(_, bell)| _ = bell.fulfil(())).is_some()
    }

    pub(super) fn queue_after(&self, after: Turn) -> impl Iterator<Item = (Turn, Kept)> {
        let queue = self.queue.iter_after(Some(&after)).take_while(move |(turn, _)| turn.0 == after.0);
        queue.filter_map(|(turn, id)| Some((turn, self.orders.get(&(turn.0, id))?)))
    }

    /// Up to so many that are unpaid, and the last turn that it has looked at.
    fn slice_of_queue(&self, after: Turn, most: usize) -> (Vec<(Turn, Payment)>, Option<Turn>) {
        let (mut last, mut count) = (None, 0);
        let slice = self
            .queue_after(after)
            .take(MOST_IN_SLICE)
            .sliced()
            .inspect(|it| (last, count) = (Some(it.0), count + 1));
        let unpaid = slice.filter(|(_, it)| !self.is_paid_unseen(&it.payment)).take(most);
        let unpaid = unpaid.map(|(turn, kept)| (turn, kept.payment)).collect();
        vatkeep_sdk::declare_items(count);
        (unpaid, last)
    }
}

/// Each order is sought on the shelf, so a crank takes only a slice.
pub(super) async fn list(
    bank: Ref<Bank>,
    account: u64,
    after: Option<&str>,
    limit: Option<usize>,
) -> Result<Page<Payment, String>> {
    let (rank, serial) = after.map_or(Ok((0, 0)), parse_cursor)?;
    let (mut rows, mut after, wanted) = (Vec::new(), (account, rank, serial), page_rows(limit) + 1);
    let cursor = |(_, rank, serial): Turn| format!("{rank}-{serial}");
    for _ in 0..MOST_SLICES {
        let most = wanted - rows.len();
        let (slice, last, has_more) = bank.read(|bank| {
            let (slice, last) = bank.slice_of_queue(after, most);
            (slice, last, last.is_some_and(|last| bank.queue_after(last).next().is_some()))
        });
        rows.extend(slice.into_iter().map(|(turn, payment)| (cursor(turn), payment)));
        let Some(last) = last.filter(|_| has_more && rows.len() < wanted) else {
            return Ok(Page::of_found(rows.into_iter(), limit));
        };
        after = last;
        sleep(Duration::ZERO).await;
    }
    Ok(Page { rows: rows.into_iter().map(|it| it.1).collect(), next: Some(cursor(after)), more: true })
}
