//! What the clients were told of each payment, and the check of that against the escrow and the ledgers.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, bail, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use vatkeep_api::{Effect, Json, Ref, stream::AnswerLine};
use vatkeep_client::Request;
use vatkeep_rig::Ids;
use vatkeep_rig::examples::{Decision, Status, for_each_row};

use crate::bank::{Bank, Deal};

/// A payment that takes longer is of no use to its payer.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// One payment in so many is repeated even if it has an outcome, which no answer may then deny.
const PAYMENTS_PER_PROBE: u64 = 64;

#[derive(Clone, Copy)]
struct Payment {
    begun: Instant,
    is_repeated: bool,
    /// The first outcome that was heard, and how long that took.
    outcome: Option<(Decision, Duration)>,
    /// Its tries that have not been told that it did not run.
    undenied: u32,
}

impl Payment {
    fn good_wait(&self) -> Option<Duration> {
        let (decision, wait) = self.outcome?;
        (decision == Decision::Committed && wait <= PATIENCE).then_some(wait)
    }
}

/// One sending of a payment.
#[derive(Clone, Copy)]
pub struct Try {
    pub payment: u64,
    /// The payment's outcome had been heard before this was sent.
    pub follows_outcome: bool,
}

#[derive(Default)]
struct Pages {
    payments: Vec<Payment>,
    good: u64,
    open_tries: u64,
    fault: Option<Error>,
}

pub struct Book {
    bank: Arc<Bank>,
    ids: Ids,
    pages: Mutex<Pages>,
}

impl Book {
    pub fn new(bank: Arc<Bank>, seed: u64) -> Self {
        Self { bank, ids: Ids { seed }, pages: Mutex::default() }
    }

    pub fn escrow(&self) -> Ref {
        self.bank.first_escrow().url
    }

    fn deal(&self, payment: u64) -> Deal {
        self.bank.draw(&mut SmallRng::seed_from_u64(self.ids.seed.rotate_left(32) ^ payment), 1)
    }

    /// The key and the arguments, which are the same at each try.
    pub fn call(&self, payment: u64) -> Result<(String, Json)> {
        match self.bank.request(&self.deal(payment), &self.ids.id(payment), None)? {
            Request::Call { key: Some(key), args, .. } => Ok((key, args)),
            other => bail!("a payment became {other:?}"),
        }
    }

    /// Begins so many payments, and returns their numbers.
    pub fn add(&self, count: u64, is_repeated: bool) -> Range<u64> {
        let payments = &mut self.pages.lock().payments;
        let first = payments.len() as u64;
        let payment = Payment { begun: Instant::now(), is_repeated, outcome: None, undenied: 0 };
        payments.extend(std::iter::repeat_n(payment, count as usize));
        first..first + count
    }

    /// Opens a payment's try, counted from 0, unless its client has no reason to make it.
    pub fn begin_try(&self, payment: u64, nth: u64) -> Option<Try> {
        let pages = &mut *self.pages.lock();
        let entry = &mut pages.payments[payment as usize];
        let follows_outcome = entry.outcome.is_some();
        let is_probe = payment.is_multiple_of(PAYMENTS_PER_PROBE) && nth <= 3;
        let is_repeat_due = entry.is_repeated && (!follows_outcome || is_probe);
        if nth > 0 && !(is_repeat_due && entry.begun.elapsed() < PATIENCE) {
            return None;
        }
        entry.undenied += 1;
        pages.open_tries += 1;
        Some(Try { payment, follows_outcome })
    }

    /// Ends a try. With no answer, its client has hung up.
    pub fn end_try(&self, tried: Try, answer: Option<AnswerLine>) {
        let noted = answer.map_or(Ok(()), |answer| self.note_answer(tried, answer));
        self.note_fault(noted.with_context(|| format!("payment {}", self.ids.id(tried.payment))));
        self.pages.lock().open_tries -= 1;
    }

    pub fn note_fault(&self, result: Result<()>) {
        if let Err(fault) = result {
            self.pages.lock().fault.get_or_insert(fault);
        }
    }

    fn note_answer(&self, tried: Try, answer: AnswerLine) -> Result<()> {
        if let Some(error) = answer.error {
            ensure!(error.retry, "it got {error}");
            if error.effect == Effect::DidNotRun {
                ensure!(!tried.follows_outcome, "it had run, and then got {error}");
                self.pages.lock().payments[tried.payment as usize].undenied -= 1;
            }
            return Ok(());
        }
        let status: Status = answer.result.context("it got no result")?.decode()?;
        let is_its_own = self.ids.number(&status.id) == Some(tried.payment);
        ensure!(is_its_own && status.applied, "it got {status:?}");
        let pages = &mut *self.pages.lock();
        let entry = &mut pages.payments[tried.payment as usize];
        if let Some((first, _)) = entry.outcome {
            ensure!(first == status.outcome, "it was {first:?}, and then got {status:?}");
        } else {
            entry.outcome = Some((status.outcome, entry.begun.elapsed()));
            pages.good += u64::from(entry.good_wait().is_some());
        }
        Ok(())
    }

    /// How many have committed in time.
    pub fn good(&self) -> u64 {
        self.pages.lock().good
    }

    pub fn open_tries(&self) -> u64 {
        self.pages.lock().open_tries
    }

    /// Infinite for each that did not commit in time.
    pub fn waits_ms(&self, payments: Range<u64>) -> Vec<f64> {
        let wait_ms =
            |payment: &Payment| payment.good_wait().map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3);
        self.pages.lock().payments[payments.start as usize..payments.end as usize]
            .iter()
            .map(wait_ms)
            .collect()
    }

    pub fn check_answers(&self) -> Result<()> {
        self.pages.lock().fault.take().map_or(Ok(()), Err)
    }

    /// Once all is quiet: the escrow has each payment that had an outcome, and none that was denied at every
    /// try. Each balance has moved by just what it lists.
    pub async fn check(&self) -> Result<()> {
        self.check_answers()?;
        let mut payments = std::mem::take(&mut self.pages.lock().payments);
        let check = |status: Status| {
            let number =
                self.ids.number(&status.id).with_context(|| format!("no one asked for {status:?}"))?;
            let payment = &mut payments[number as usize];
            ensure!(payment.undenied > 0, "every try was told that it did not run, but there is {status:?}");
            let told = payment.outcome.take().map_or(status.outcome, |(decision, _)| decision);
            ensure!(status.ended_as(told), "{status:?} was answered as {told:?}");
            if told == Decision::Committed {
                self.bank.expect(&self.deal(number));
            }
            Ok(())
        };
        let escrow = self.bank.first_escrow();
        for_each_row(&escrow.client, escrow.url, "settlements", ().into(), check).await?;
        let unlisted = payments.iter().filter(|payment| payment.outcome.is_some()).count();
        ensure!(unlisted == 0, "the escrow does not list {unlisted} payments that had outcomes");
        self.bank.check().await
    }
}
