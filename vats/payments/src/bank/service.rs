//! An account's errand. It voids the open orders whose time is up, and offers the queue in order, in *passes*.
//!
//! An offer may reach the ledger long after it left, so none leaves until the account has its funds. One that is short holds
//! up those behind it. One that fails or is slow for a cause of its own, such as its payee's bank, is passed over for now,
//! and those behind it must leave it its funds. While nothing fails, all that are funded leave in [runs](super::runs).

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, RELAYED, THE_HUB,
    errand::{Errand, ErrandCalls},
    funds_if_any,
    limits::Want,
    orders,
    queue::{Due, Turn},
    runs::{self, Unended},
    sendings::{IdState, id_state},
    switch,
};
use crate::{
    PATIENCE, Refusal, answer_if_served,
    companion::{Companion, catch_up},
    hub::SwitchCalls,
    is_lasting,
    messages::{LEDGER_UNAVAILABLE, Mode},
};

/// An offer that is still on hold after this long waits for its payee's bank.
pub(super) const SLOW: Duration = Duration::from_secs(2);

/// An account that leaves it to another to try a limit still tries this often, since a split ledger has several.
const RAREST_TRY: Duration = Duration::from_secs(600);

#[record]
pub(super) struct Offer {
    id: String,
    serial: u64,
    end: Promise<()>,
}

/// What an account's errand finds.
#[record]
struct Work {
    bell: Promise<()>,
    has_rung: bool,
    /// The earliest.
    deadline: Time,
    /// One that is being offered, or one whose time is up, or else the next in the queue.
    order: Option<Kept>,
    offer: Option<Promise<()>>,
    /// One has joined the queue ahead of those that this pass has gone past.
    is_overtaken: bool,
}

impl Bank {
    /// The open order that the account's errand is offering, and the end of that offer.
    pub(super) fn offered(&self, account: u64) -> Option<(Kept, Promise<()>)> {
        let Offer { id, serial, end } = self.offers.get(&account)?;
        let kept = self.orders.get(&(account, id))?;
        (kept.serial == serial && kept.payment.is_open()).then_some((kept, end))
    }

    fn find_work(&mut self, &Service { account, passed, passed_overdue, .. }: &Service) -> Option<Work> {
        let (offered, offer) = self.offered(account).unzip();
        let mut newcomer = None;
        if offered.is_none() {
            self.offers.remove(&account);
            newcomer = self.newcomers.remove(&account);
        }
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
        let order = offered.or_else(|| match next.filter(|(due, _)| due.0 == account && due.1 <= now()) {
            Some((_, id)) => self.orders.get(&(account, id)),
            None => self.queue_after(passed.unwrap_or((account, 0, 0))).next().map(|(_, kept)| kept),
        });
        let is_overtaken = newcomer.is_some() && newcomer < passed;
        Some(Work { bell: bell.0, has_rung, deadline, order, offer, is_overtaken })
    }

    fn is_overtaken(&self, kept: &Kept) -> bool {
        self.newcomers.get(&kept.payment.account).is_some_and(|it| Some(it) < kept.turn())
    }

    /// Not if another order may have come ahead of this one since it was found.
    pub(super) fn may_offer(&self, errand: Ref<Errand>, kept: &Kept) -> bool {
        self.is_ready() && self.is_errand_of(kept.payment.account, errand) && !self.is_overtaken(kept)
    }

    fn begin_offer(&mut self, errand: Ref<Errand>, kept: &Kept, kept_back: i64) {
        if self.may_offer(errand, kept) {
            self.give_turn(kept, kept_back);
            self.attend(kept, errand.offer(kept));
        }
    }

    fn attend(&mut self, kept: &Kept, end: Promise<()>) {
        let offer = Offer { id: kept.payment.id.clone(), serial: kept.serial, end };
        self.offers.insert(&kept.payment.account, &offer);
    }
}

#[record]
#[derive(Clone, Default)]
pub(super) struct Service {
    pub account: u64,
    /// The last that this pass has gone past, and whether something has happened since the first.
    passed: Option<Turn>,
    has_news: bool,
    /// The serial number of the one that lacks nothing but funds.
    short: Option<u64>,
    failures: u32,
    /// The last whose time is up, and which this pass has failed to void.
    #[serde(default, rename = "passed_overdue")]
    passed_overdue: Option<Due>,
    /// What those that it has gone past will need, and what they have on hold.
    #[serde(default, rename = "kept_back")]
    kept_back: i64,
    #[serde(default, rename = "on_hold")]
    on_hold: i64,
    /// The payees' ledgers that this pass has found to be away.
    #[serde(default, rename = "away")]
    away: Vec<String>,
    /// What its last run has left open, which it judges in its turn.
    #[serde(default, rename = "unended")]
    unended: Option<Unended>,
    /// When the offer that it takes up from those became slow.
    #[serde(default, rename = "slow_at")]
    slow_at: Option<Moment>,
}

/// What follows a step.
#[derive(PartialEq)]
enum Next {
    GoOn,
    /// The pass ends. A line rings the bell that begins another.
    Wait,
    /// The same, but nothing rings when a hold is freed, a limit is raised or a link comes back.
    Poll,
    /// The same, for a mandate's limit.
    Limited(Want),
}

impl Service {
    pub fn of(account: u64) -> Self {
        Self { account, ..Self::default() }
    }

    fn rewound(&self) -> Self {
        Self { short: self.short, failures: self.failures, ..Self::of(self.account) }
    }

    /// Returns what is left to do.
    pub async fn step(mut self, bank: Ref<Bank>, errand: Ref<Errand>) -> Option<Self> {
        // After a restore, the queue's head may still be in the log.
        if !bank.read(Bank::is_ready) && catch_up(bank).await.is_err() {
            sleep(SLOW).await;
            return Some(self.rewound());
        }
        let Work { bell, has_rung, deadline, order, offer, is_overtaken } =
            bank.update(|bank| bank.find_work(&self))?;
        if is_overtaken {
            return Some(self.rewound());
        }
        let has_passed = self.passed.is_some() || self.passed_overdue.is_some();
        self.has_news |= has_rung && has_passed;
        let next = match (order, offer) {
            (None, _) => Next::Wait,
            (Some(kept), None) => self.consider(bank, errand, &kept).await,
            (Some(kept), Some(offer)) => self.follow(bank, &kept, offer).await,
        };
        if next == Next::GoOn {
            return Some(self);
        }
        let is_relieved = bank.update(|bank| match &next {
            Next::Limited(want) if bank.is_errand_of(self.account, errand) => {
                bank.wait_for_limit(self.account, want)
            }
            _ => {
                bank.end_wait_for_limit(self.account);
                false
            }
        });
        if !self.has_news {
            if next != Next::Wait || has_passed {
                let left_ms = deadline.0.checked_sub(now().0).unwrap_or(u64::MAX);
                let mut pause_ms = 100 << self.failures.min(6);
                if is_relieved && !has_passed && now() < deadline {
                    pause_ms = (left_ms / 2).clamp(pause_ms, RAREST_TRY.as_millis() as u64);
                }
                _ = timeout(Duration::from_millis(left_ms.clamp(1, pause_ms)), bell).await;
            } else {
                _ = timeout_at(deadline, bell).await;
            }
            self.failures = self.failures.saturating_add(1);
        }
        Some(self.rewound())
    }

    async fn consider(&mut self, bank: Ref<Bank>, errand: Ref<Errand>, kept: &Kept) -> Next {
        let key = &kept.payment.key();
        if Some(kept.due()) <= self.passed_overdue {
            self.passed = kept.turn();
            return Next::GoOn;
        }
        let (is_out, is_voided) = bank.read(|bank| (bank.awaits_answer(key), bank.voided.contains(key)));
        let is_over = is_voided || kept.due().1 <= now();
        let is_away = !is_over && self.away.contains(&kept.payment.payee.ledger);
        if let Some((end, slow_at)) = self.unended.as_mut().and_then(|it| it.take(kept)).filter(|_| !is_away)
        {
            self.slow_at = Some(slow_at);
            bank.update(|bank| bank.attend(kept, end));
            return Next::GoOn;
        }
        if is_out || is_away {
            return self.pass(bank, kept, true).await;
        }
        let mut free = 0;
        let next = if is_over { Ok(Next::GoOn) } else { self.check_funds(bank, kept, &mut free).await };
        if next == Ok(Next::GoOn) {
            self.short = None;
            self.offer_from(bank, errand, kept, free).await;
        }
        next.unwrap_or(Next::Poll)
    }

    /// After any failure one goes alone, so that what has to wait costs little.
    async fn offer_from(&mut self, bank: Ref<Bank>, errand: Ref<Errand>, kept: &Kept, free: i64) {
        let run = bank.read(|bank| match kept.due().1 <= now() {
            _ if self.failures > 0 => Vec::new(),
            true => bank.overdue_from(kept),
            false => bank.funded_from(kept, free, self.kept_back, &self.away),
        });
        if run.len() < 2 {
            return bank.update(|bank| bank.begin_offer(errand, kept, self.kept_back));
        }
        self.unended = runs::offer(bank, errand, &run).await;
        self.failures = self.unended.is_some().into();
    }

    /// An order that is short is offered all the same if that can only tell its fate.
    async fn check_funds(&mut self, bank: Ref<Bank>, kept: &Kept, found: &mut i64) -> Result<Next> {
        let funds = funds_if_any(bank, self.account).await?;
        // A hold of one that it has gone past may have been dropped since.
        let free = funds.as_ref().map(|it| it.balance.saturating_sub(it.held.max(self.on_hold)));
        *found = free.unwrap_or(0);
        if free >= Some(kept.payment.amount.saturating_add(self.kept_back)) {
            return Ok(Next::GoOn);
        }
        if self.short != Some(kept.serial) {
            let is_used = id_state(bank, &kept.payment.key()).await? != IdState::Unused;
            if is_used || funds.is_none() || !is_only_short(bank, kept).await? {
                return Ok(Next::GoOn);
            }
            self.short = Some(kept.serial);
        }
        Ok(if funds.is_some_and(|it| it.held == 0) { Next::Wait } else { Next::Poll })
    }

    async fn follow(&mut self, bank: Ref<Bank>, kept: &Kept, offer: Promise<()>) -> Next {
        let key = &kept.payment.key();
        let slow_at = self.slow_at.take().unwrap_or(Moment::now() + SLOW);
        let end =
            timeout_at(slow_at, offer).await.ok().filter(|_| !bank.read(|bank| bank.awaits_answer(key)));
        if end.is_none() && !id_state(bank, key).await.is_ok_and(|it| it != IdState::Unused) {
            // It has yet to reach the ledger, so the hub is away for all.
            if offer.settled().is_some() {
                sleep(SLOW).await;
            }
            return Next::GoOn;
        }
        let code = end.as_ref().and_then(|it| it.as_ref().err()?.data::<Refusal>()).map(|it| it.code);
        let next = match (&end, code.as_deref()) {
            (Some(Ok(())), _) => {
                self.failures = 0;
                Next::GoOn
            }
            (Some(Err(_)), _) if bank.read(|bank| bank.is_overtaken(kept)) => Next::GoOn,
            (Some(Err(_)), None | Some("unavailable")) => Next::Poll,
            (_, Some("insufficient_funds")) if now() < kept.due().1 => Next::Poll,
            (_, Some("over_limit")) if now() < kept.due().1 => {
                Next::Limited((kept.payment.payee.ledger.clone(), kept.payment.amount))
            }
            (_, code) => self.pass(bank, kept, code.is_none_or(|it| it == LEDGER_UNAVAILABLE)).await,
        };
        bank.update(|bank| {
            if bank.offered(self.account).is_some_and(|it| it.1 == offer) {
                bank.offers.remove(&self.account);
                bank.end_turn(kept);
            }
        });
        next
    }

    async fn pass(&mut self, bank: Ref<Bank>, kept: &Kept, is_away: bool) -> Next {
        let (key, payment) = (&kept.payment.key(), &kept.payment);
        if kept.due().1 <= now() {
            self.passed_overdue = Some(kept.due());
            return Next::GoOn;
        }
        self.passed = kept.turn();
        if is_away && !self.away.contains(&payment.payee.ledger) {
            self.away.push(payment.payee.ledger.clone());
        }
        let is_held =
            bank.read(|bank| bank.is_in_doubt(key)) && id_state(bank, key).await == Ok(IdState::Held);
        let sum = if is_held { &mut self.on_hold } else { &mut self.kept_back };
        *sum = sum.saturating_add(payment.amount);
        for (turn, amount) in bank.read(|bank| bank.bound_away_after(kept, &self.away)) {
            (self.passed, self.kept_back) = (Some(turn), self.kept_back.saturating_add(amount));
        }
        Next::GoOn
    }
}

/// As much of an account's controls as bears on a debit.
#[record]
struct Controls {
    frozen: Option<String>,
    closed: bool,
    limits: Limits,
    paid_today: u64,
}

#[record]
struct Limits {
    payment: Option<u64>,
    day: Option<u64>,
}

impl Controls {
    fn decline(&self, amount: u64) -> bool {
        let is_frozen = self.frozen.as_ref().is_some_and(|it| it != "credits");
        let is_too_large = self.limits.payment.is_some_and(|most| amount > most);
        let is_over_day = self.limits.day.is_some_and(|most| self.paid_today.saturating_add(amount) > most);
        self.closed || is_frozen || is_too_large || is_over_day
    }
}

/// Whether it needs funds at all, and its ledger and the hub would take it with them.
async fn is_only_short(bank: Ref<Bank>, kept: &Kept) -> Result<bool> {
    let (ledger, account) = (bank.read(|bank| bank.place.party), kept.payment.account);
    let (is_unlimited, controls) = join(
        ledger.call::<bool>("is_unlimited", (account,)),
        ledger.call::<Controls>("controls", (account,)),
    )
    .await;
    if is_unlimited? || controls?.decline(kept.payment.amount.unsigned_abs()) {
        return Ok(false);
    }
    let vetted = match switch(bank).await {
        Ok(hub) => {
            answer_if_served(THE_HUB, RELAYED, hub.with_expiry(PATIENCE).vet(&kept.payment.payee.ledger))
                .await
        }
        Err(error) => Err(error),
    };
    match vetted {
        Err(error) if is_lasting(&error) => Ok(false),
        vetted => vetted.map(|_| true),
    }
}

/// Fails only if the order stays open.
pub(super) async fn offer(bank: Ref<Bank>, kept: &Kept) -> Result<()> {
    take_answer(bank, kept, orders::send(bank, kept, Mode::Offer).await.map(drop))
}

pub(super) fn take_answer(bank: Ref<Bank>, kept: &Kept, answer: Result<()>) -> Result<()> {
    match answer {
        Err(error) if is_lasting(&error) => orders::refuse(bank, kept, &error),
        answer => answer?,
    }
    Ok(())
}
