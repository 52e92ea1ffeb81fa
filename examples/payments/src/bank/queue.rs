//! Open orders: payments that wait for funds, and requests that wait for their payer.
//!
//! Each account that has any has one errand. It voids those whose time is up, and offers the queue in order. One that is short
//! of funds holds up those behind it. One that fails for another cause, such as its payee's bank, is passed over for now.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Payment,
    errand::{Errand, Task},
    funds, orders, parse_cursor,
};
use crate::{Page, Refusal, messages::Mode};

const FURTHEST_DEADLINE: Duration = Duration::from_secs(366 * 24 * 3600);
/// The start of 2020. A smaller number is a span, or in seconds.
const EARLIEST_DEADLINE: Time = Time(1_577_836_800_000);

/// An account, a rank that falls as the priority rises, and a serial number.
pub(super) type Turn = (u64, u64, u64);

pub(super) fn check_deadline(deadline: Time) -> Result<()> {
    ensure!(
        (EARLIEST_DEADLINE..=now() + FURTHEST_DEADLINE).contains(&deadline),
        "give a time within a year from now, in milliseconds since 1970"
    );
    Ok(())
}

impl Kept {
    fn turn(&self) -> Option<Turn> {
        Some((self.payment.account, (u8::MAX - self.payment.priority?).into(), self.serial))
    }

    fn due(&self) -> (u64, Time, u64) {
        (self.payment.account, self.payment.deadline.unwrap_or(Time::NEVER), self.serial)
    }
}

/// What an account's errand finds.
#[record]
struct Work {
    bell: Promise<()>,
    has_rung: bool,
    /// The earliest.
    deadline: Time,
    /// One whose time is up, or else the next in the queue.
    order: Option<Kept>,
}

impl Bank {
    pub(super) fn open_order(&mut self, this: Ref<Self>, kept: Kept) -> Payment {
        let kept = Kept { serial: self.next_serial(), ..kept };
        let key @ (account, id) = &kept.payment.key();
        self.orders.insert(key, &kept);
        self.deadlines.insert(&kept.due(), id);
        match kept.turn() {
            Some(turn) => self.queue.insert(&turn, id),
            None => self.requested.insert(key, &()),
        }
        if !self.nudge(*account) {
            self.watched.insert(account, &Promise::open_until(Time::NEVER));
            Errand::begin(this, Task::Serve(Service { account: *account, ..Service::default() }));
        }
        kept.payment
    }

    pub(super) fn dequeue(&mut self, kept: &Kept) {
        self.deadlines.remove(&kept.due());
        match kept.turn() {
            Some(turn) => _ = self.queue.remove(&turn),
            None => _ = self.requested.remove(&kept.payment.key()),
        }
        self.nudge(kept.payment.account);
    }

    /// Returns whether the account has an errand.
    pub(super) fn nudge(&self, account: u64) -> bool {
        self.watched.get(&account).inspect(|(_, bell)| _ = bell.fulfil(())).is_some()
    }

    fn queue_after(&self, after: Turn) -> impl Iterator<Item = (Turn, Kept)> {
        let queue = self.queue.iter_after(Some(&after)).take_while(move |(turn, _)| turn.0 == after.0);
        queue.filter_map(|(turn, id)| Some((turn, self.orders.get(&(turn.0, id))?)))
    }

    pub(super) fn list_queue(
        &self,
        account: u64,
        after: Option<&str>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        let (rank, serial) = after.map_or(Ok((0, 0)), parse_cursor)?;
        let queue = self.queue_after((account, rank, serial));
        Ok(Page::of(queue.map(|((_, rank, serial), kept)| (format!("{rank}-{serial}"), kept.payment)), limit))
    }

    fn find_work(&mut self, account: u64, passed: Option<Turn>) -> Option<Work> {
        let first =
            self.deadlines.iter_from(&(account, Time(0), 0)).next().filter(|(key, _)| key.0 == account);
        let Some(((_, deadline, _), id)) = first else {
            self.watched.remove(&account);
            return None;
        };
        let mut bell = self.watched.get(&account)?;
        let has_rung = bell.0.settled().is_some();
        if has_rung {
            bell = Promise::open_until(Time::NEVER);
            self.watched.insert(&account, &bell);
        }
        let order = match deadline <= now() {
            true => self.orders.get(&(account, id)),
            false => self.queue_after(passed.unwrap_or((account, 0, 0))).next().map(|(_, kept)| kept),
        };
        Some(Work { bell: bell.0, has_rung, deadline, order })
    }
}

#[record]
#[derive(Clone, Default)]
pub(super) struct Service {
    account: u64,
    /// The last that this pass has gone past, and whether something has happened since the first.
    passed: Option<Turn>,
    has_news: bool,
    /// The serial number of the one that was short of funds. It is not offered again until the ledger shows enough.
    short: Option<u64>,
    failures: u32,
}

impl Service {
    /// Returns what is left to do.
    pub async fn step(mut self, bank: Ref<Bank>) -> Option<Self> {
        let Work { bell, has_rung, deadline, order } =
            bank.update(|bank| bank.find_work(self.account, self.passed))?;
        self.has_news |= has_rung && self.passed.is_some();
        let is_late = deadline <= now();
        // A line rings the bell. Nothing does when a hold is freed, a limit is raised or a link comes back.
        let must_poll = match order {
            None => self.passed.is_some(),
            Some(kept) => match self.offer(bank, &kept, is_late).await {
                None => return Some(self),
                Some(must_poll) => must_poll,
            },
        };
        self.passed = None;
        if !std::mem::take(&mut self.has_news) {
            let pause = now() + Duration::from_millis(100 << self.failures.min(6));
            let until = if is_late {
                pause
            } else if must_poll {
                pause.min(deadline)
            } else {
                deadline
            };
            _ = timeout_at(until, bell).await;
            self.failures = self.failures.saturating_add(1);
        }
        Some(self)
    }

    /// Returns `None` to go straight on, and otherwise whether to look again without being woken.
    async fn offer(&mut self, bank: Ref<Bank>, kept: &Kept, is_late: bool) -> Option<bool> {
        if self.short == Some(kept.serial)
            && !is_late
            && !bank.read(|bank| bank.voided.contains(&kept.payment.key()))
            && let Ok(funds) = funds(bank, self.account).await
            && funds.balance.saturating_sub(funds.held) < kept.payment.amount
        {
            return Some(funds.held > 0);
        }
        let Err(error) = orders::send(bank, kept, Mode::Offer).await else {
            self.failures = 0;
            return None;
        };
        match error.data::<Refusal>() {
            Some(Refusal { code, repeat: true }) => {
                self.short = (code == "insufficient_funds").then_some(kept.serial).or(self.short);
                if is_late || matches!(&code[..], "insufficient_funds" | "over_limit") {
                    return Some(true);
                }
                self.passed = kept.turn();
            }
            _ => orders::refuse(bank, kept, &error),
        }
        None
    }
}
