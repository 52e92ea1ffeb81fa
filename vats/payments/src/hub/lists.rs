//! A bank's list of transfers.
//!
//! The hub does only the usual with a list. It answers any other item as [`End::Alone`], and the bank
//! sends that by itself. So the hub never begins a transfer out of the order in which its bank's calls came.

use vatkeep_sdk::{declare_items, prelude::*};

use super::{
    Hub, Switch, check_member,
    transfers::{self, GRACE_MS, Terms, may_have_another_form},
};
use crate::{
    PATIENCE, answer,
    messages::{End, Status, Transfer},
    no_answer,
    parts::{Break, MOST_LISTED, Part, Parts, pack, unpack},
    under_way,
};

const THE_ESCROW: &str = "the escrow";

/// As the escrow takes it.
#[record]
struct Listed(String, u64, u8, u64, i64, Option<String>, u64, bool);

/// As the escrow gives it.
#[record]
enum Fate {
    Paid,
    Answered(Status),
    Failed(Error),
    Later(Promise<Status>),
    Alone,
}

/// A list that the escrow has.
#[record(compact)]
#[derive(Clone)]
pub(super) struct Paying {
    bank: String,
    transfers: Bytes,
    /// For each place in the escrow's list, that in the bank's, or [`ANSWERED`].
    places: Bytes,
    parts: Parts,
    left: (Time, Moment),
    /// When the first of those that are open is overdue.
    until: Moment,
}

const ANSWERED: u8 = u8::MAX;

/// A transfer that its list waits for no longer.
#[record(compact)]
#[derive(Clone)]
pub(super) struct Straggler {
    bank: String,
    transfer: Transfer,
    is_void: bool,
    /// The escrow's answer, unless it is overdue.
    answer: Option<(Promise<Status>, Moment)>,
}

#[record]
#[derive(Clone)]
enum Job {
    Paying(Paying, Resolver<Part<End>>),
    Straggler(Straggler, Resolver<Status>),
}

/// It gives what a list's own call could not wait for. It is begun by a wake-up, which backpressure cannot refuse.
#[object(name = "Relay", compact)]
pub struct Relay {
    hub: Ref<Hub>,
    job: Job,
}

#[methods]
impl Relay {
    #[on_group_end]
    async fn relay(this: Ref<Self>) {
        let (hub, job) = this.read(|it| (it.hub, it.job.clone()));
        match job {
            Job::Paying(paying, next) => next.fulfil(paying.next_part(hub).await),
            Job::Straggler(straggler, end) => match straggler.end(hub).await {
                Ok(status) => end.fulfil(status),
                Err(error) => end.reject(error),
            },
        };
    }
}

fn leave<T>(hub: Ref<Hub>, job: impl FnOnce(Resolver<T>) -> Job) -> Promise<T> {
    let (promise, resolver) = Promise::open_until(Time::NEVER);
    Ref::new(Relay { hub, job: job(resolver) }).wake_at_group_end();
    promise
}

#[tails]
pub(super) async fn transfer_all(
    switch: Ref<Switch>,
    hub: Ref<Hub>,
    bank: String,
    transfers: Vec<Transfer>,
) -> Result<Part<End>> {
    ensure!(transfers.len() <= MOST_LISTED, "a list has at most {MOST_LISTED} transfers");
    declare_items(transfers.len());
    let (escrow, own) = transfers::escrow_and_name(hub, &bank)?;
    let mut names = Vec::from_iter(transfers.iter().map(|it| &*it.payee.ledger).chain([&*own]));
    names.sort_unstable();
    names.dedup();
    let known = transfers::home_tellers(hub, escrow, &names).await;
    let teller_of = |name: &str| known[names.binary_search(&name).expect("it is among them")];
    let payer = teller_of(&own).filter(|_| check_member(hub, &bank, &own).is_ok());

    let (left, mut soonest_ms) = ((now(), Moment::now()), u64::MAX);
    let (mut tellers, mut places) = (Vec::from_iter(payer), Vec::with_capacity(transfers.len()));
    let (mut list, mut ends) = (Vec::with_capacity(transfers.len()), Vec::new());
    for (place, transfer) in (0..).zip(&transfers) {
        let terms = Terms::of(transfer, transfer.time_to_pay(left.0));
        let payee = if terms.is_void { payer } else { payer.and(teller_of(&transfer.payee.ledger)) };
        let Some(payee) = payee.filter(|_| transfer.amount > 0) else {
            ends.push((place, End::Alone));
            continue;
        };
        let nth = tellers.iter().position(|it| *it == payee).unwrap_or(tellers.len());
        tellers.extend((nth == tellers.len()).then_some(payee));
        let Terms { account, amount, reference, timeout_ms, may_wait, .. } = terms;
        let (id, payer) = (transfer.id.clone(), transfer.account);
        list.push(Listed(id, payer, nth as u8, account, amount, reference, timeout_ms, may_wait));
        places.push(place);
        soonest_ms = soonest_ms.min(timeout_ms);
    }
    if list.is_empty() {
        return Ok(Part { ends, rest: None });
    }
    let (parts, until) =
        (Parts::of::<Fate>(escrow.call("pay_all", (tellers, list))), due(left.1, soonest_ms));
    let paying = Paying { bank, transfers: pack(&transfers), places: places.into(), parts, left, until };
    if ends.is_empty() {
        tail!(Switch::transferring(switch, paying));
    }
    Ok(Part { ends, rest: Some(leave(hub, |next| Job::Paying(paying, next))) })
}

fn due(left: Moment, timeout_ms: u64) -> Moment {
    left + Duration::from_millis(timeout_ms + GRACE_MS)
}

impl Paying {
    pub async fn next_part(mut self, hub: Ref<Hub>) -> Part<End> {
        let is_overdue = timeout_at(self.until, self.parts.next).await.is_err();
        let (fates, end) = self.parts.take::<Fate>();
        declare_items(fates.len());
        let (mut ends, mut transfers) = (Vec::with_capacity(fates.len()), None);
        let mut straggler = |place: u8, answer: Option<Promise<Status>>| {
            let transfers = transfers.get_or_insert_with(|| unpack::<Vec<Transfer>>(&self.transfers));
            let transfer = transfers[usize::from(place)].clone();
            let Terms { is_void, timeout_ms, .. } = Terms::of(&transfer, transfer.time_to_pay(self.left.0));
            let due = due(self.left.1, timeout_ms);
            (Straggler { bank: self.bank.clone(), transfer, is_void, answer: answer.zip(Some(due)) }, due)
        };
        let later = |straggler| End::Later(leave(hub, |end| Job::Straggler(straggler, end)));
        for (nth, fate) in fates {
            let place = std::mem::replace(&mut self.places[usize::from(nth)], ANSWERED);
            let end = match fate {
                _ if place == ANSWERED => continue,
                Fate::Paid => End::Paid,
                Fate::Alone => End::Alone,
                Fate::Answered(status) => straggler(place, None).0.read(Ok(status)),
                Fate::Failed(error) => straggler(place, None).0.read(Err(error)),
                Fate::Later(answer) => later(straggler(place, Some(answer)).0),
            };
            ends.push((place, end));
        }
        let (now, mut until) = (Moment::now(), None);
        for place in self.places.iter_mut().filter(|it| **it != ANSWERED && (is_overdue || end.is_some())) {
            let end = match &end {
                Some(Break::Call(error)) if error.code() == Some(Code::NoSuchMethod) => End::Alone,
                Some(Break::Call(error) | Break::Later(error)) => End::Failed(no_answer(THE_ESCROW, error)),
                None => match straggler(*place, None) {
                    (straggler, due) if due <= now => later(straggler),
                    (_, due) => {
                        until = Some(until.map_or(due, |until: Moment| until.min(due)));
                        continue;
                    }
                },
            };
            ends.push((std::mem::replace(place, ANSWERED), end));
        }
        self.until = until.unwrap_or(self.until);
        let has_more = self.places.iter().any(|it| *it != ANSWERED);
        Part { ends, rest: has_more.then(|| leave(hub, |next| Job::Paying(self, next))) }
    }
}

impl Straggler {
    fn read(&self, answer: Result<Status>) -> End {
        match transfers::read(&self.transfer, self.is_void, answer) {
            Ok(status) => End::Ended(status),
            // That moved nothing, and alone it is tried in its other forms.
            Err(error) if may_have_another_form(&error) || error.is_backpressure() => End::Alone,
            Err(error) => End::Failed(error),
        }
    }

    async fn end(self, hub: Ref<Hub>) -> Result<Status> {
        if let Some((settling, until)) = self.answer
            && timeout_at(until, settling).await.is_ok()
        {
            return match self.read(answer(THE_ESCROW, PATIENCE, settling).await) {
                End::Ended(status) => Ok(status),
                End::Failed(error) => Err(error),
                _ => Err(End::alone()),
            };
        }
        let (escrow, own) = transfers::escrow_and_name(hub, &self.bank)?;
        transfers::check_has_ended(escrow, &own, &self.transfer).await?;
        // No refusal of the repeat says that the first did nothing.
        let answer = transfers::make(hub, &self.bank, &self.transfer).await;
        answer
            .map_err(|error| if may_have_another_form(&error) { error } else { under_way(&self.transfer.id) })
    }
}
