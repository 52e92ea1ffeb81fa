//! Paying a [lot](super::lots). One call, its *trip*, waits for all its messages: a list of its aliases, and a list of transfers
//! for each part of the answer to that. A lone order is a lot of one, and its own call is the trip.
//!
//! A trip does only the usual: it pays, refunds, or fails for now having done nothing. It hands any other order to a
//! [clerk](super::clerk), with what it has heard.

use vatkeep_sdk::{Answers, Eventual, Replies, declare_items, granted, prelude::*};

use super::{
    Bank, Order, Payee, Payment, RELAYED, THE_HUB, aliases,
    clerk::{self, Forwarding, Heard, take_ends},
    hubs::await_hub,
    intake::{self, ARRIVAL},
    lots::{Lot, Progress, Slip, Stage, Terms},
    orders::{SETTLING, check_terms},
    payrolls,
    sendings::{did_not_run, is_in_doubt_after},
    waits::if_slow,
};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, has_code, heard,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{End, Mode, Outcome, REFUNDED_BEFORE, Resolved, Side, Status, Transfer, VOIDED},
    no_answer,
    parts::{Break, Parts, pack},
    silent,
};

/// After so long, a trip names the orders that it waits for.
const SLOW: Duration = Duration::from_secs(1);

#[record]
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Client {
    /// That of the trip's own call.
    Caller,
    Batch(Answers<Payment>),
    Gone,
}

#[record(compact)]
#[derive(Clone)]
pub(super) struct Trip {
    lot: u64,
    client: Client,
    messages: Vec<Message>,
    /// How many it has sent.
    count: u8,
    /// Only so that `vatkeep why` finds the call.
    ids: Vec<String>,
}

#[record(compact)]
#[derive(Clone, Copy)]
struct Message {
    number: u8,
    has_transfers: bool,
    parts: Parts,
    since: Moment,
}

impl Message {
    fn due(&self) -> Moment {
        self.since + if self.has_transfers { SETTLING } else { RELAYED }
    }
}

/// What a crank leaves of a trip.
#[record]
pub(super) enum Next {
    Wait(Trip),
    /// With the answer, for a lone order's caller.
    End(Option<(Option<Payment>, Option<Promise<Payment>>)>),
}

impl Next {
    pub fn into_answer(self) -> Eventual<Payment> {
        match self {
            Self::End(Some((Some(payment), _))) => Eventual::Now(payment),
            Self::End(Some((_, Some(answer)))) => Eventual::Later(answer),
            _ => unreachable!("a lone order's trip ends with its answer"),
        }
    }
}

impl Trip {
    pub fn without_client(self) -> Self {
        Self { client: Client::Gone, ..self }
    }

    pub async fn wait(&self, bank: Ref<Bank>) {
        let patience = self.ids.is_empty().then(|| Moment::now() + SLOW);
        let until = self.messages.iter().map(Message::due).chain(patience).min().expect("it has a message");
        let answers = Vec::from_iter(self.messages.iter().map(|it| it.parts.next));
        await_hub(bank, &answers, self.messages[0].since, until).await;
    }
}

/// An order as a lot has it, and its payee's account if it gives that. `None` if it needs more, or is refused.
fn slip_of(seat: u8, order: &Order) -> Option<(Slip<'_>, u64)> {
    let Order { id, account, to, amount, reference, name, queue: None, may_wait, deadline, details: None } =
        order
    else {
        return None;
    };
    let (alias, ledger, payee) = match to {
        Payee::Alias(to) => (Some(to.as_str()), aliases::split(to).ok()?.1, 0),
        Payee::Account { ledger, account } if name.is_none() => (None, ledger.as_str(), *account),
        Payee::Account { .. } => return None,
    };
    let (reference, name) = (reference.as_deref(), name.as_deref());
    order.check().and(check_terms(*amount, reference)).and(intake::check_ledger(ledger)).ok()?;
    let is_plain = payrolls::payroll_of(id).is_none() && name.map_or(0, str::len) <= MAX_TEXT_BYTES;
    let (account, amount, may_wait) = (*account, *amount, *may_wait);
    is_plain.then_some((
        Slip { seat, id, account, alias, ledger, amount, reference, name, may_wait, deadline: *deadline },
        payee,
    ))
}

/// One crank's work on a lot.
struct Round<'a, 'b> {
    this: Ref<Bank>,
    bank: &'a mut Bank,
    lot: Lot<'b>,
    trip: Trip,
    /// Those that are to leave, and those that have ended.
    ready: Vec<u8>,
    ended: Vec<u8>,
    replies: Replies<Payment>,
    answer: Option<(Option<Payment>, Option<Promise<Payment>>)>,
}

impl Bank {
    /// Makes a lot of the plain orders whose IDs are new to the bank. It leaves the others to come alone.
    pub(super) fn begin_trip<'a>(
        &mut self,
        this: Ref<Self>,
        orders: impl Iterator<Item = (u8, &'a Order)>,
        client: Client,
    ) -> Option<Trip> {
        let (hub, mut alone) = (self.hub.clone().filter(|_| self.place.is_informed()), Vec::new());
        let mut slips = Vec::with_capacity(orders.size_hint().0);
        for (seat, order) in orders {
            match hub.as_ref().and_then(|_| slip_of(seat, order)) {
                Some(slip) => slips.push(slip),
                None => alone.push(seat),
            }
        }
        let mut are_new = self.are_new(&Vec::from_iter(slips.iter().map(|it| it.0.key()))).into_iter();
        alone.extend(slips.extract_if(.., |_| are_new.next() != Some(true)).map(|it| it.0.seat));
        let trip = hub.filter(|_| !slips.is_empty()).and_then(|hub| {
            let begun = |(slip, payee)| (slip, Progress { payee, ..Progress::default() });
            let (slips, progress) = slips.into_iter().map(begun).unzip();
            let terms =
                Terms { hub: &hub, history: incarnation(), until: (Moment::now() + ARRIVAL).0, slips };
            let mut lot = Lot { number: self.next_serial(), terms, progress };
            self.lots.claim(&mut lot);
            let all = lot.terms.slips.iter().zip(&lot.progress);
            alone.extend(all.filter(|it| !it.1.is_open()).map(|it| it.0.seat));
            let ids = Vec::from_iter((client == Client::Caller).then(|| lot.terms.slips[0].id.to_owned()));
            let trip = Trip { lot: lot.number, client, messages: Vec::new(), count: 0, ids };
            let mut round = Round::new(this, self, lot, trip);
            round.begin();
            match round.finish() {
                Next::Wait(trip) => Some(trip),
                Next::End(_) => None,
            }
        });
        if let Client::Batch(answers) = client {
            let mut replies = Replies::new();
            alone.sort_unstable();
            alone.into_iter().for_each(|seat| replies.alone(seat));
            answers.send(replies);
        }
        trip
    }

    /// Acts on the answers that have come, and on those that are overdue.
    pub(super) fn carry_on(&mut self, this: Ref<Self>, trip: &Trip) -> Next {
        let terms = self.lots.terms(trip.lot);
        let lot = self.lots.open(trip.lot, &terms);
        declare_items(lot.progress.len());
        let mut round = Round::new(this, self, lot, Trip { messages: Vec::new(), ..trip.clone() });
        for mut message in trip.messages.iter().copied() {
            if message.has_transfers {
                round.hear_ends(&mut message);
            } else {
                round.hear_accounts(&mut message);
            }
            if !round.awaiting(&message).is_empty() {
                round.trip.messages.push(message);
            }
        }
        if !trip.ids.is_empty() && trip.client != Client::Caller
            || round.trip.messages.iter().any(|it| it.since.elapsed() >= SLOW)
        {
            let all = round.lot.terms.slips.iter().zip(&round.lot.progress);
            round.trip.ids = all.filter(|it| it.1.is_open()).map(|it| it.0.id.to_owned()).collect();
        }
        round.finish()
    }
}

impl<'a, 'b> Round<'a, 'b> {
    fn new(this: Ref<Bank>, bank: &'a mut Bank, lot: Lot<'b>, trip: Trip) -> Self {
        let (ready, ended, replies, answer) = Default::default();
        Self { this, bank, lot, trip, ready, ended, replies, answer }
    }

    fn hub(&self) -> Ref<Switch> {
        granted(self.lot.terms.hub, hub::GRANT)
    }

    fn note_message(&mut self, parts: Parts, has_transfers: bool) {
        self.trip.messages.push(Message {
            number: self.trip.count,
            has_transfers,
            parts,
            since: Moment::now(),
        });
        self.trip.count += 1;
    }

    /// The orders that wait for a message's answer, by their places in it.
    fn awaiting(&self, message: &Message) -> Vec<(u8, usize)> {
        let is_its = |it: &Progress| it.is_open() && it.message == message.number;
        let all = self.lot.progress.iter().enumerate().filter(|it| is_its(it.1));
        let mut all = Vec::from_iter(all.map(|(nth, it)| (it.place, nth)));
        all.sort_unstable();
        all
    }

    fn begin(&mut self) {
        let mut lists: Vec<(&str, Vec<aliases::Sought<'_>>)> = Vec::new();
        for (nth, (slip, progress)) in (0..).zip(self.lot.terms.slips.iter().zip(&mut self.lot.progress)) {
            match slip.alias.and_then(|to| aliases::split(to).ok()) {
                _ if !progress.is_open() => {}
                None => self.ready.push(nth),
                Some((alias, bank)) => {
                    let place = lists.iter().position(|it| it.0 == bank).unwrap_or(lists.len());
                    lists.extend((place == lists.len()).then_some((bank, Vec::new())));
                    lists[place].1.push((alias, slip.name));
                    progress.place = place as u8;
                }
            }
        }
        if !lists.is_empty() {
            let lists = Vec::from_iter(lists.iter().map(|(bank, list)| (bank.to_string(), pack(list))));
            self.note_message(Parts::of(self.hub().with_expiry(PATIENCE).resolve_all(lists)), false);
        }
    }

    fn hear_accounts(&mut self, message: &mut Message) {
        let ((ends, end), waited_ms) = (message.parts.take::<Resolved>(), crate::ms_since(message.since));
        let Terms { hub, history, until, .. } = self.lot.terms;
        let may_leave =
            self.bank.hub.as_deref() == Some(hub) && history == incarnation() && Moment::now().0 < until;
        let rest = match end {
            None if self.bank.has_given_up(message.since) => Some(Resolved::Alone),
            None if Moment::now() < message.due() => None,
            None => Some(Resolved::Failed(silent(THE_HUB))),
            Some(Break::Call(error)) if error.code() == Some(Code::NoSuchMethod) => Some(Resolved::Alone),
            Some(Break::Call(error)) => heard::<()>(THE_HUB, Some(Err(error))).err().map(Resolved::Failed),
            Some(Break::Later(error)) => Some(Resolved::Failed(no_answer(THE_HUB, &error))),
        };
        for list in self.awaiting(message).chunk_by(|one, other| one.0 == other.0) {
            let Some(end) = ends.iter().find(|it| it.0 == list[0].0).map(|it| &it.1).or(rest.as_ref()) else {
                continue;
            };
            for (place, &(_, nth)) in list.iter().enumerate() {
                let progress = &mut self.lot.progress[nth];
                match end {
                    Resolved::Accounts(accounts, banks_ms)
                        if let Some(&Some(account)) = accounts.get(place)
                            && may_leave
                            && !progress.is_spilled =>
                    {
                        progress.waits_ms = [*banks_ms, waited_ms.saturating_sub(*banks_ms), 0].map(if_slow);
                        // It waits for no message until it has left.
                        (progress.payee, progress.message) = (account, u8::MAX);
                        self.ready.push(nth as u8);
                    }
                    Resolved::Failed(error) if !is_lasting(error) => self.fail(nth, error.clone()),
                    _ => self.hand_over(nth, Heard::Nothing),
                }
            }
        }
    }

    fn hear_ends(&mut self, message: &mut Message) {
        let (waited_ms, mut open) = (if_slow(crate::ms_since(message.since)), self.awaiting(message));
        for (nth, end) in take_ends(&mut message.parts, &mut open) {
            let progress = &mut self.lot.progress[nth];
            progress.stage = match end {
                End::Paid if !progress.is_spilled => Stage::Paid,
                End::Ended(Status { outcome: Outcome::Refunded, code, reason })
                    if !progress.is_spilled && !matches!(code.as_deref(), Some(VOIDED | REFUNDED_BEFORE)) =>
                {
                    Stage::Refunded(code, reason)
                }
                end => {
                    match passing_error(&end).filter(|_| !progress.is_spilled) {
                        Some(error) => self.fail(nth, error),
                        None => clerk::resolve(self.hand_over_sent(nth, message.since), end),
                    }
                    continue;
                }
            };
            progress.waits_ms[2] = waited_ms;
            let payment = self.lot.terms.slips[nth].payment(progress);
            self.ended.push(nth as u8);
            match self.trip.client {
                Client::Caller => self.answer = Some((Some(payment), None)),
                _ => self.replies.fulfil(self.lot.terms.slips[nth].seat, payment),
            }
        }
        if !open.is_empty() && (Moment::now() >= message.due() || self.bank.has_given_up(message.since)) {
            let open = open.into_iter().map(|(place, nth)| (place, self.hand_over_sent(nth, message.since)));
            let open = open.collect();
            clerk::forward(self.this, Forwarding { parts: message.parts, open });
        }
    }

    /// For an error that asks for a repeat, after which nothing can come of the order.
    fn fail(&mut self, nth: usize, error: Error) {
        if self.lot.progress[nth].is_spilled {
            return self.hand_over(nth, Heard::Failed(error));
        }
        self.bank.lots.forget(&mut self.lot, nth);
        match self.trip.client {
            // To throw would take the crank back.
            Client::Caller => self.answer = Some((None, Some(Promise::rejected(error)))),
            _ => self.replies.reject(self.lot.terms.slips[nth].seat, error),
        }
    }

    /// Returns what is to be told of its sending.
    fn hand_over_sent(&mut self, nth: usize, since: Moment) -> Resolver<Status> {
        self.bank.spill_from(&mut self.lot, nth);
        let (answer, resolver) = self.bank.lots.take_sending(&self.lot, nth).expect("it had left");
        let kept = self.lot.terms.slips[nth].kept(&self.lot.progress[nth]);
        self.hand_over(nth, Heard::Sent(Box::new(kept), answer, since));
        resolver
    }

    fn hand_over(&mut self, nth: usize, heard: Heard) {
        self.bank.spill_from(&mut self.lot, nth);
        let (slip, progress) = (&self.lot.terms.slips[nth], &mut self.lot.progress[nth]);
        let answer =
            self.bank.hand_over(self.this, &slip.order(progress), Moment(self.lot.terms.until), heard);
        progress.stage = Stage::Gone;
        match self.trip.client {
            Client::Caller => self.answer = Some((None, Some(answer))),
            _ => self.replies.follow(slip.seat, answer),
        }
    }

    /// Sends those that are ready, in the order in which they came.
    fn send(&mut self) {
        self.ready.sort_unstable();
        let transfers = Vec::from_iter((0..).zip(&self.ready).map(|(place, &nth)| {
            let (slip, progress) =
                (&self.lot.terms.slips[usize::from(nth)], &mut self.lot.progress[usize::from(nth)]);
            (progress.stage, progress.message, progress.place) = (Stage::Sent, self.trip.count, place);
            Transfer {
                id: slip.id.to_owned(),
                account: slip.account,
                payee: Side { ledger: slip.ledger.to_owned(), account: progress.payee },
                amount: slip.amount,
                reference: slip.reference.map(str::to_owned),
                deadline: slip.deadline,
                mode: if slip.may_wait { Mode::Offer } else { Mode::Pay },
            }
        }));
        self.note_message(Parts::of(self.hub().with_expiry(PATIENCE).transfer_all(transfers)), true);
    }

    fn finish(mut self) -> Next {
        if !self.ready.is_empty() {
            self.send();
        }
        if !self.ended.is_empty() {
            let serial = self.bank.next_serial();
            self.bank.lots.note_ends(serial, self.lot.number, self.ended);
        }
        self.bank.lots.keep(&self.lot);
        if let Client::Batch(answers) = self.trip.client {
            answers.send(self.replies);
        }
        if self.trip.messages.is_empty() { Next::End(self.answer) } else { Next::Wait(self.trip) }
    }
}

/// The error to give, if a sending has done nothing and its order may be given again later.
fn passing_error(end: &End) -> Option<Error> {
    match end {
        End::Failed(error)
            if !is_lasting(error) && !is_in_doubt_after(error) && !has_code(error, &["busy"]) =>
        {
            Some(error.clone())
        }
        End::Later(answer) => answer.settled()?.err().filter(did_not_run).map(|it| no_answer(THE_HUB, &it)),
        _ => None,
    }
}
