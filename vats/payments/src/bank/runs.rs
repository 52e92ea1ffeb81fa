//! A *run* is those of an account's open orders that leave in one message: the funded head of its queue, or the overdue ones.
//!
//! The ledgers keep a run [in its order](super::turns). What it leaves open is then judged one by one, as if each had left alone.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, THE_LEDGER,
    errand::{Errand, ErrandCalls},
    orders,
    queue::Turn,
    service::{self, SLOW},
};
use crate::{
    PATIENCE, answer,
    messages::{Mode, Status},
};

const LONGEST: usize = 128;
/// How many orders one crank reads, with those that it passes over.
const MOST_READ: usize = 4 * LONGEST;

/// Each order, with what it must leave the account.
type Run = Vec<(Kept, i64)>;

#[record]
#[derive(Clone, Default)]
pub(super) struct Unended {
    /// Their serial numbers, and the ends of their offers.
    ends: Vec<(u64, Promise<()>)>,
    slow_at: Option<Moment>,
}

impl Unended {
    /// Only the first one's failure is its own. Any other may have been turned back behind it, and is offered again.
    pub fn take(&mut self, kept: &Kept) -> Option<(Promise<()>, Moment)> {
        let place = self.ends.iter().position(|it| it.0 == kept.serial)?;
        let end = self.ends[place].1;
        self.ends[place].0 = 0;
        Some(end).filter(|_| place == 0 || end.settled().is_none()).zip(self.slow_at)
    }
}

impl Bank {
    /// Whether it has time left, and nothing is known of it but that it waits.
    fn only_waits(&self, kept: &Kept) -> bool {
        let key = &kept.payment.key();
        now() < kept.due().1 && !self.is_in_doubt(key) && !self.voided.contains(key)
    }

    /// It passes over those whose payees' ledgers are `away`, and leaves them their funds.
    pub(super) fn funded_from(&self, head: &Kept, mut free: i64, mut kept_back: i64, away: &[String]) -> Run {
        let mut run = vec![(head.clone(), kept_back)];
        free = free.saturating_sub(head.payment.amount);
        let behind = head.turn().filter(|_| free > kept_back).into_iter().flat_map(|it| self.queue_after(it));
        for (_, kept) in behind.take(MOST_READ).sliced().take_while(|(_, it)| self.only_waits(it)) {
            let needed = kept_back.saturating_add(kept.payment.amount);
            if away.contains(&kept.payment.payee.ledger) {
                kept_back = needed;
            } else if free < needed || run.len() == page_of(LONGEST) {
                break;
            } else {
                free -= kept.payment.amount;
                run.push((kept, kept_back));
            }
        }
        run
    }

    pub(super) fn overdue_from(&self, head: &Kept) -> Run {
        let account = head.payment.account;
        let later = self.deadlines.iter_after(Some(&head.due())).take(page_of(LONGEST) - 1);
        let later = later.take_while(|(due, _)| due.0 == account && due.1 <= now());
        let later = later.filter_map(|(_, id)| self.orders.get(&(account, id)));
        let later = later.take_while(|it| !self.awaits_answer(&it.payment.key()));
        [head.clone()].into_iter().chain(later).map(|it| (it, 0)).collect()
    }

    /// The turns and amounts of those straight behind this one that are for ledgers which are `away`.
    pub(super) fn bound_away_after(&self, kept: &Kept, away: &[String]) -> Vec<(Turn, i64)> {
        let behind = kept.turn().into_iter().flat_map(|it| self.queue_after(it)).take(MOST_READ).sliced();
        let behind =
            behind.take_while(|(_, it)| away.contains(&it.payment.payee.ledger) && self.only_waits(it));
        behind.map(|(turn, it)| (turn, it.payment.amount)).collect()
    }
}

/// Returns what is left, unless all have ended. Nothing leaves if the ledger cannot keep them in order, as one of version 0.7.
pub(super) async fn offer(bank: Ref<Bank>, errand: Ref<Errand>, run: &Run) -> Option<Unended> {
    let (head, orders) = (&run[0].0, Vec::from_iter(run.iter().map(|it| it.0.clone())));
    let may_offer = || bank.read(|bank| bank.may_offer(errand, head));
    let mut is_in_order = head.due().1 <= now() && orders.iter().all(|it| it.due().1 <= now());
    if !is_in_order && may_offer() {
        let given = bank.update(|bank| bank.give_turns(head.payment.account, run));
        is_in_order = answer(THE_LEDGER, PATIENCE, given).await.is_ok();
    }
    if !(is_in_order && may_offer()) {
        bank.update(|bank| orders.iter().for_each(|it| bank.end_turn(it)));
        return Some(Unended::default());
    }
    let answers = bank.update(|it| it.dispatch_all(bank, &orders, Mode::Offer));
    let answers = Vec::from_iter(answers.into_iter().map(|it| it.unwrap_or_else(Promise::rejected)));
    let slow_at = Moment::now() + SLOW;
    _ = timeout_at(slow_at, join_all(&answers)).await;
    let ends = bank.update(|bank| {
        vatkeep_sdk::declare_items(orders.len());
        let end = |(kept, answer): (&Kept, &Promise<Status>)| match answer.settled() {
            Some(Ok(status)) if !bank.needs_line(&kept.payment, &status) => {
                bank.end_order(kept, status);
                None
            }
            _ => Some((kept.serial, errand.hear(kept, (*answer,)))),
        };
        Vec::from_iter(orders.iter().zip(&answers).filter_map(end))
    });
    (!ends.is_empty()).then_some(Unended { ends, slow_at: Some(slow_at) })
}

/// Fails only if the order stays open.
pub(super) async fn hear(bank: Ref<Bank>, kept: &Kept, answer: Promise<Status>) -> Result<()> {
    let answer = orders::hear(bank, kept, Mode::Offer, answer).await.map(drop);
    let answer = service::take_answer(bank, kept, answer);
    if answer.is_err() {
        bank.update(|bank| bank.end_turn(kept));
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
    }
    answer
}
