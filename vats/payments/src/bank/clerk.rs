//! What a [trip](super::trips) leaves to calls of their own, the answers to a list of orders that have their own rows, and loops that wait.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Order, OrderKey, Payment, THE_BANK, THE_HUB,
    intake::{self, Arrival},
    log,
    orders::Attempt,
    sendings::is_too_much,
    state,
    trips::Trip,
};
use crate::{
    messages::{End, Outcome, Status},
    no_answer,
    parts::{Break, Parts},
};

/// How far a trip had come with an order.
#[record]
#[derive(Clone)]
pub enum Heard {
    Nothing,
    Failed(Error),
    /// With the answer to its sending, and since when that is awaited.
    Sent(Box<Kept>, Promise<Status>, Moment),
}

/// A list of transfers, and the answer to the sending at each of its places that is still open.
#[record(compact)]
#[derive(Clone)]
pub(super) struct Forwarding {
    pub parts: Parts,
    pub open: Vec<(u8, Resolver<Status>)>,
}

#[record]
#[derive(Clone)]
enum Job {
    Forward(Forwarding),
    /// One that has no call of its own.
    Carry(Trip),
    /// The lots that wait from this one on, and when they are to leave.
    Release(u64, Moment),
}

#[object(name = "Clerk", compact)]
pub struct Clerk {
    bank: Ref<Bank>,
    job: Option<Job>,
}

#[methods]
impl Clerk {
    pub async fn take_up(this: Ref<Self>, order: Order, until: Moment, heard: Heard) -> Result<Payment> {
        let (bank, order) = (this.read(|it| it.bank), &order);
        let take = async |arrival: Arrival| match heard {
            Heard::Nothing => intake::pay(bank, order, arrival).await,
            Heard::Failed(error) => Err(error),
            Heard::Sent(kept, answer, since) => {
                intake::follow(bank, order, *kept, (answer, since), arrival).await
            }
        };
        intake::see_through(bank, order, until, take).await
    }

    pub async fn retry(this: Ref<Self>, attempt: Attempt, retries: u32) -> Result<Payment> {
        match attempt.make(this.read(|it| it.bank), retries).await {
            Some(answer) => answer,
            None => tail!(Self::retry(this, attempt, retries + 1)),
        }
    }

    pub async fn await_order(this: Ref<Self>, key: OrderKey, may_wait: bool, until: Moment) {
        if state::await_order(this.read(|it| it.bank), &key, may_wait, until).await {
            tail!(Self::await_order(this, key, may_wait, until));
        }
    }

    pub async fn await_notes(this: Ref<Self>, wait: log::Wait) -> Result<()> {
        match wait.look(this.read(|it| it.bank)).await? {
            Some(wait) => tail!(Self::await_notes(this, wait)),
            None => Ok(()),
        }
    }

    /// It is begun by a wake-up, which backpressure cannot refuse.
    #[on_group_end]
    async fn serve(this: Ref<Self>) {
        let (bank, job) = this.read(|it| (it.bank, it.job.clone()));
        let next = match job {
            Some(Job::Forward(Forwarding { mut parts, mut open })) => {
                _ = parts.next.await;
                vatkeep_sdk::declare_items(open.len());
                take_ends(&mut parts, &mut open).into_iter().for_each(|(sending, end)| resolve(sending, end));
                (!open.is_empty()).then_some(Job::Forward(Forwarding { parts, open }))
            }
            Some(Job::Carry(trip)) => tail!(Self::carry(this, trip)),
            Some(Job::Release(first, due)) => {
                sleep_until(due).await;
                return bank.update(|it| it.end_gap(bank, first));
            }
            None => None,
        };
        next.inspect(|job| begin(bank, job.clone()));
    }

    async fn carry(this: Ref<Self>, trip: Trip) {
        let bank = this.read(|it| it.bank);
        trip.wait(bank).await;
        if let Some(trip) = bank.update(|it| it.carry_on(bank, &trip)).into_trip() {
            tail!(Self::carry(this, trip));
        }
    }
}

/// For a loop that is to be a call of its own, since its caller has more to do afterwards.
pub(super) fn of(bank: Ref<Bank>) -> Ref<Clerk> {
    Ref::new(Clerk { bank, job: None })
}

fn begin(bank: Ref<Bank>, job: Job) {
    Ref::new(Clerk { bank, job: Some(job) }).wake_at_group_end();
}

pub(super) fn forward(bank: Ref<Bank>, forwarding: Forwarding) {
    begin(bank, Job::Forward(forwarding));
}

pub(super) fn carry(bank: Ref<Bank>, trip: Trip) {
    begin(bank, Job::Carry(trip));
}

pub(super) fn release(bank: Ref<Bank>, first: u64, due: Moment) {
    begin(bank, Job::Release(first, due));
}

impl Bank {
    /// For an order that counts as arriving until then.
    pub(super) fn hand_over(
        &mut self,
        this: Ref<Self>,
        order: &Order,
        until: Moment,
        heard: Heard,
    ) -> Promise<Payment> {
        let answer = of(this).take_up(order, until, heard);
        let Some(Err(error)) = answer.settled() else { return answer };
        self.end_arrival(&order.key(), true);
        Promise::rejected(no_answer(THE_BANK, &error))
    }
}

/// Takes those that have their ends out of `open`, which is in the order of its places.
pub(super) fn take_ends<T: Copy>(parts: &mut Parts, open: &mut Vec<(u8, T)>) -> Vec<(T, End)> {
    let (mut ends, end) = parts.take::<End>();
    ends.sort_by_key(|it| it.0);
    let (mut ends, mut taken) = (ends.into_iter().peekable(), Vec::with_capacity(open.len()));
    open.retain(|&(place, it)| {
        while ends.next_if(|end| end.0 < place).is_some() {}
        let end = match (ends.next_if(|end| end.0 == place), &end) {
            (Some((_, end)), _) => end,
            (None, None) => return true,
            (None, Some(Break::Call(error))) if is_too_much(error) => End::Alone,
            // Each has the fate of the list's call, which may say that it did not run.
            (None, Some(Break::Call(_))) => End::Later(parts.next.cast()),
            (None, Some(Break::Later(error))) => End::Failed(no_answer(THE_HUB, error)),
        };
        taken.push((it, end));
        false
    });
    taken
}

/// Settles a sending's answer as if it had been a call of its own.
pub(super) fn resolve(sending: Resolver<Status>, end: End) {
    match end {
        End::Paid => sending.fulfil(Status { outcome: Outcome::Committed, code: None, reason: None }),
        End::Ended(status) => sending.fulfil(status),
        End::Failed(error) => sending.reject(error),
        End::Alone => sending.reject(End::alone()),
        End::Later(answer) => sending.follow(answer),
    };
}
