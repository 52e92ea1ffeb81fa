//! Open orders: payments that wait for funds, and requests that wait for their payer.
//!
//! Each account that has any has one errand. It voids those whose time is up, and offers the queue in order. One that is short
//! of funds holds up those behind it. One that fails for a cause of its own, such as its payee's bank, is passed over for now,
//! and those behind it must leave it its funds.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, OrderKey, Payment,
    errand::Task,
    funds, log, orders, parse_cursor,
    sendings::{IdState, id_state},
};
use crate::{
    Page, Refusal,
    messages::{Mode, Outcome},
};

const FURTHEST_DEADLINE: Duration = Duration::from_secs(366 * 24 * 3600);
/// The start of 2020. A smaller number is a span, or in seconds.
const EARLIEST_DEADLINE: Time = Time(1_577_836_800_000);

/// An account, a rank that falls as the priority rises, and a serial number.
pub(super) type Turn = (u64, u64, u64);

/// An account, a deadline and a serial number.
pub(super) type Due = (u64, Time, u64);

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

    fn due(&self) -> Due {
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
    pub(super) fn open_order(&mut self, this: Ref<Self>, kept: Kept) -> Result<Payment> {
        self.check_informed()?;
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
            Some(turn) => self.queue.insert(&turn, id),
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

    fn find_work(&mut self, &Service { account, passed, passed_overdue, .. }: &Service) -> Option<Work> {
        let first =
            self.deadlines.iter_from(&(account, Time(0), 0)).next().filter(|(key, _)| key.0 == account);
        let Some(((_, deadline, _), _)) = first else {
            self.watched.remove(&account);
            return None;
        };
        let mut bell = self.watched.get(&account)?;
        let has_rung = bell.0.settled().is_some();
        if has_rung {
            bell = Promise::open_until(Time::NEVER);
            self.watched.insert(&account, &bell);
        }
        let next = self.deadlines.iter_after(Some(&passed_overdue.unwrap_or((account, Time(0), 0)))).next();
        let order = match next.filter(|(due, _)| due.0 == account && due.1 <= now()) {
            Some((_, id)) => self.orders.get(&(account, id)),
            None => self.queue_after(passed.unwrap_or((account, 0, 0))).next().map(|(_, kept)| kept),
        };
        Some(Work { bell: bell.0, has_rung, deadline, order })
    }
}

#[record]
#[derive(Clone, Default)]
pub(super) struct Service {
    pub account: u64,
    /// The last that this pass has gone past, and whether something has happened since the first.
    passed: Option<Turn>,
    has_news: bool,
    /// The serial number of the one that was short of funds. It is not offered again until the ledger shows enough.
    short: Option<u64>,
    failures: u32,
    /// The last whose time is up, and which this pass has failed to void.
    #[serde(default, rename = "passed_overdue")]
    passed_overdue: Option<Due>,
    /// What those that it has gone past will need.
    #[serde(default, rename = "kept_back")]
    kept_back: i64,
}

impl Service {
    pub fn of(account: u64) -> Self {
        Self { account, ..Self::default() }
    }

    /// Returns what is left to do.
    pub async fn step(mut self, bank: Ref<Bank>) -> Option<Self> {
        let Work { bell, has_rung, deadline, order } = bank.update(|bank| bank.find_work(&self))?;
        let has_passed = self.passed.is_some() || self.passed_overdue.is_some();
        self.has_news |= has_rung && has_passed;
        // A line rings the bell. Nothing does when a hold is freed, a limit is raised or a link comes back.
        let must_poll = match order {
            None => has_passed,
            Some(kept) => match self.offer(bank, &kept).await {
                None => return Some(self),
                Some(must_poll) => must_poll || has_passed,
            },
        };
        (self.passed, self.passed_overdue, self.kept_back) = Default::default();
        if !std::mem::take(&mut self.has_news) {
            if must_poll {
                let left_ms = deadline.0.checked_sub(now().0).unwrap_or(u64::MAX);
                _ = timeout(Duration::from_millis(left_ms.clamp(1, 100 << self.failures.min(6))), bell).await;
            } else {
                _ = timeout_at(deadline, bell).await;
            }
            self.failures = self.failures.saturating_add(1);
        }
        Some(self)
    }

    /// Returns `None` to go straight on, and otherwise whether to look again without being woken.
    async fn offer(&mut self, bank: Ref<Bank>, kept: &Kept) -> Option<bool> {
        let (key, amount, is_late) = (&kept.payment.key(), kept.payment.amount, kept.due().1 <= now());
        if Some(kept.due()) <= self.passed_overdue {
            self.passed = kept.turn();
            return None;
        }
        if (self.short == Some(kept.serial) || self.kept_back > 0)
            && !is_late
            && !bank.read(|bank| bank.voided.contains(key))
        {
            let Ok(funds) = funds(bank, self.account).await else { return Some(true) };
            if funds.balance.saturating_sub(funds.held) < amount.saturating_add(self.kept_back) {
                return Some(funds.held > 0);
            }
        }
        let Err(error) = orders::send(bank, kept, Mode::Offer).await else {
            self.failures = 0;
            return None;
        };
        match error.data::<Refusal>() {
            Some(Refusal { code, repeat: true }) => {
                self.short = (code == "insufficient_funds").then_some(kept.serial).or(self.short);
                match &code[..] {
                    "unavailable" => return Some(true),
                    _ if is_late => self.passed_overdue = Some(kept.due()),
                    "insufficient_funds" | "over_limit" => return Some(true),
                    _ => {
                        self.passed = kept.turn();
                        if needs_funds(bank, key).await {
                            self.kept_back = self.kept_back.saturating_add(amount);
                        }
                    }
                }
            }
            _ => orders::refuse(bank, kept, &error),
        }
        None
    }
}

/// It needs no more if it is on hold, or if its account has no floor.
async fn needs_funds(bank: Ref<Bank>, key: &OrderKey) -> bool {
    let is_unlimited = bank.read(|bank| bank.place.party).call::<bool>("is_unlimited", (key.0,));
    id_state(bank, key).await != Ok(IdState::Held) && is_unlimited.await != Ok(true)
}
