//! Paying a [lot](super::lots). One call, its *trip*, waits for all its messages: a list of its aliases, and a list of transfers
//! for each part of the answer to that. A lone order is a lot of one, and its own call is the trip, unless it must
//! [wait for others](super::pace).
//!
//! A trip does only the usual: it pays, refunds, refuses a wrong payee, or fails for now having done nothing. It hands any other
//! order to a [clerk](super::clerk), with what it has heard.

use vatkeep_sdk::{Answers, Eventual, Replies, declare_items, granted, prelude::*};

use super::{
    Bank, Order, Payee, Payment, RELAYED, THE_HUB, aliases,
    clerk::{self, Forwarding, Heard, take_ends},
    hubs::await_hub,
    intake::{self, ARRIVAL},
    lots::{Lot, Progress, Slip, Stage, Terms},
    orders::{SETTLING, check_terms},
    payrolls,
    sendings::{did_not_run, is_in_doubt_after, is_too_much},
    waits::if_slow,
};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, for_now, has_code, heard,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{
        Checked, End, Found, Mode, Outcome, REFUNDED_BEFORE, Resolved, Side, Status, Transfer, VOIDED,
    },
    no_answer,
    parts::{Break, Parts, pack},
    silent,
};

/// After so long, a trip names the orders that it waits for.
const SLOW: Duration = Duration::from_secs(1);
/// A [`Check`] has no crank of its own unless the hub takes so long. One that the ledger has not answered by then is given up.
const CHECKING: Duration = Duration::from_millis(250);

#[record]
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Client {
    /// That of the trip's own call.
    Caller,
    Batch(Answers<Payment>),
    /// That of a lone call whose lot has waited.
    Guest(Resolver<Payment>),
    Gone,
}

#[record(compact)]
#[derive(Clone)]
pub(super) struct Trip {
    lot: u64,
    /// That of its first orders.
    client: Client,
    messages: Vec<Message>,
    /// How many it has sent.
    count: u8,
    /// Only so that `vatkeep why` finds the call.
    ids: Vec<String>,
    /// How many orders the bank had [taken](super::crowding) as it began.
    #[serde(default)]
    mark: u64,
    /// Each with the place of its first order.
    #[serde(default)]
    later_clients: Vec<(u8, Client)>,
    #[serde(default)]
    checks: Vec<Check>,
}

/// Orders whose payees are wrong. Each may repeat a payment whose alias has changed since, so the ledger is asked about their IDs.
#[record(compact)]
#[derive(Clone)]
struct Check {
    orders: Vec<(u8, Error)>,
    are_unused: Promise<Vec<bool>>,
    until: Moment,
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
    /// With the answer, for a lone order's caller. At the beginning there is none if the order is no lot's.
    End(Option<(Option<Payment>, Option<Promise<Payment>>)>),
}

impl Next {
    pub fn into_trip(self) -> Option<Trip> {
        if let Self::Wait(trip) = self { Some(trip) } else { None }
    }

    pub fn into_answer(self) -> Eventual<Payment> {
        match self {
            Self::End(Some((Some(payment), _))) => Eventual::Now(payment),
            Self::End(Some((_, Some(answer)))) => Eventual::Later(answer),
            _ => unreachable!("a lone order's trip ends with its answer"),
        }
    }
}

impl Trip {
    fn new(bank: &Bank, lot: &Lot<'_>, client: Client, later_clients: Vec<(u8, Client)>) -> Self {
        let ids = Vec::from_iter((client == Client::Caller).then(|| lot.terms.slips[0].id.to_owned()));
        let mark = bank.crowding.mark();
        Self {
            lot: lot.number,
            client,
            messages: Vec::new(),
            count: 0,
            ids,
            mark,
            later_clients,
            checks: Vec::new(),
        }
    }

    pub fn without_client(self) -> Self {
        Self { client: Client::Gone, ..self }
    }

    fn clients(&self) -> impl Iterator<Item = Client> {
        [self.client].into_iter().chain(self.later_clients.iter().map(|it| it.1))
    }

    pub async fn wait(&self, bank: Ref<Bank>) {
        if let ([], [check, ..]) = (&self.messages[..], &self.checks[..]) {
            _ = timeout_at(check.until, check.are_unused).await;
            return;
        }
        let patience = self.ids.is_empty().then(|| Moment::now() + SLOW);
        let dues = self.messages.iter().map(Message::due).chain(self.checks.iter().map(|it| it.until));
        let until = dues.chain(patience).min().expect("it has a message");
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
    wrong: Vec<(u8, Error)>,
    /// For each client.
    replies: Vec<Replies<Payment>>,
    answer: Option<(Option<Payment>, Option<Promise<Payment>>)>,
}

impl Bank {
    /// Makes a lot of the plain orders whose IDs are new to the bank. It leaves the others to come alone.
    pub(super) fn begin_trip<'a>(
        &mut self,
        this: Ref<Self>,
        orders: impl Iterator<Item = (u8, &'a Order)>,
        client: Client,
    ) -> Next {
        let (hub, mut alone) = (self.hub.clone().filter(|_| self.place.is_informed()), Vec::new());
        let mut slips = Vec::with_capacity(orders.size_hint().0);
        for (seat, order) in orders {
            match hub.as_ref().and_then(|_| slip_of(seat, order)) {
                Some(slip) => slips.push(slip),
                None => alone.push(seat),
            }
        }
        let (room, mut replies) = (self.crowding.room(Moment::now()), Replies::new());
        if slips.len() > room {
            let error = for_now(
                "unavailable",
                "payments are coming faster than the hub and the ledgers can make them",
            );
            if client == Client::Caller {
                return Next::End(Some((None, Some(Promise::rejected(error)))));
            }
            slips.drain(room..).for_each(|it| replies.turn_back(it.0.seat, &error));
        }
        let mut are_new = self.are_new(&Vec::from_iter(slips.iter().map(|it| it.0.key()))).into_iter();
        alone.extend(slips.extract_if(.., |_| are_new.next() != Some(true)).map(|it| it.0.seat));
        let next = hub.filter(|_| !slips.is_empty()).and_then(|hub| {
            let begun = |(slip, payee)| (slip, Progress { payee, ..Progress::default() });
            let (slips, progress) = slips.into_iter().map(begun).unzip();
            let terms =
                Terms { hub: &hub, history: incarnation(), until: (Moment::now() + ARRIVAL).0, slips };
            let mut lot = Lot { number: self.next_serial(), terms, progress };
            self.lots.claim(&mut lot);
            let all = lot.terms.slips.iter().zip(&lot.progress);
            alone.extend(all.filter(|it| !it.1.is_open()).map(|it| it.0.seat));
            lot.progress.iter().any(Progress::is_open).then(|| self.set_out(this, lot, client))
        });
        if let Client::Batch(answers) = client {
            alone.sort_unstable();
            alone.into_iter().for_each(|seat| replies.alone(seat));
            answers.send(replies);
        }
        next.unwrap_or(Next::End(None))
    }

    fn set_out(&mut self, this: Ref<Self>, lot: Lot<'_>, client: Client) -> Next {
        let may_go = self.may_go_now(this, lot.progress.len());
        self.crowding.note_taken(lot.progress.len());
        if may_go {
            let trip = Trip::new(self, &lot, client, Vec::new());
            return Round::new(this, self, lot, trip).begin();
        }
        let (answer, guest) = (client == Client::Caller).then(|| Promise::open_until(Time::NEVER)).unzip();
        self.lots.keep(&lot);
        self.hold_lot(this, lot.number, lot.progress.len(), guest.map_or(client, Client::Guest));
        Next::End(answer.map(|it| (None, Some(it))))
    }

    /// Makes one lot of those that have waited, and begins its trip.
    pub(super) fn set_out_together(&mut self, this: Ref<Self>, waiting: &[(u64, Client)]) {
        let terms = Vec::from_iter(waiting.iter().map(|it| self.lots.terms(it.0)));
        let (mut lots, mut clients, mut count) = (Vec::new(), Vec::new(), 0);
        for (&(number, client), terms) in waiting.iter().zip(&terms) {
            let lot = self.lots.open(number, terms);
            clients.push((count as u8, client));
            count += lot.progress.len();
            lots.push(lot);
        }
        declare_items(count);
        let mut lot = lots.remove(0);
        self.lots.merge(&mut lot, lots);
        let trip = Trip::new(self, &lot, clients.remove(0).1, clients);
        if let Some(trip) = Round::new(this, self, lot, trip).begin().into_trip() {
            clerk::carry(this, trip);
        }
    }

    /// Acts on the answers that have come, and on those that are overdue.
    pub(super) fn carry_on(&mut self, this: Ref<Self>, trip: &Trip) -> Next {
        let terms = self.lots.terms(trip.lot);
        let lot = self.lots.open(trip.lot, &terms);
        declare_items(lot.progress.len());
        let mut round = Round::new(this, self, lot, Trip { messages: Vec::new(), ..trip.clone() });
        std::mem::take(&mut round.trip.checks).into_iter().for_each(|check| round.hear_check(check));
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
        let (ready, ended, wrong, answer) = Default::default();
        let replies = trip.clients().map(|_| Replies::new()).collect();
        Self { this, bank, lot, trip, ready, ended, wrong, replies, answer }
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

    /// For an order that has yet to leave, and is not to leave with its lot.
    fn set_apart(&mut self, nth: usize, heard: Heard) {
        match self.lot.terms.history == incarnation() {
            true => self.hand_over(nth, heard),
            // The lost history may have sent it, and told its client that nothing came of that.
            false => self.fail(nth, for_now("unavailable", "the kernel was restored")),
        }
    }

    /// Whether its orders may still be sent as they were taken.
    fn may_leave(&self) -> bool {
        let Terms { hub, history, until, .. } = self.lot.terms;
        self.bank.hub.as_deref() == Some(hub) && history == incarnation() && Moment::now().0 < until
    }

    fn reply(&mut self, nth: usize, reply: Result<Eventual<Payment>>) {
        let client = self.trip.later_clients.partition_point(|it| usize::from(it.0) <= nth);
        let (replies, seat) = (&mut self.replies[client], self.lot.terms.slips[nth].seat);
        match (client.checked_sub(1).map_or(self.trip.client, |it| self.trip.later_clients[it].1), reply) {
            (Client::Batch(_), Ok(Eventual::Now(payment))) => replies.fulfil(seat, payment),
            (Client::Batch(_), Ok(Eventual::Later(answer))) => replies.follow(seat, answer),
            (Client::Batch(_), Err(error)) => replies.reject(seat, error),
            (Client::Guest(guest), Ok(Eventual::Now(payment))) => _ = guest.fulfil(payment),
            (Client::Guest(guest), Ok(Eventual::Later(answer))) => _ = guest.follow(answer),
            (Client::Guest(guest), Err(error)) => _ = guest.reject(error),
            (Client::Caller, Ok(Eventual::Now(payment))) => self.answer = Some((Some(payment), None)),
            (Client::Caller, Ok(Eventual::Later(answer))) => self.answer = Some((None, Some(answer))),
            // To throw would take the crank back.
            (Client::Caller, Err(error)) => self.answer = Some((None, Some(Promise::rejected(error)))),
            (Client::Gone, _) => {}
        }
    }

    fn begin(mut self) -> Next {
        let may_leave = self.may_leave();
        for nth in 0..self.lot.progress.len() {
            if self.lot.progress[nth].is_open() && (self.lot.progress[nth].is_spilled || !may_leave) {
                self.set_apart(nth, Heard::Nothing);
            }
        }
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
            self.note_message(Parts::of(self.hub().with_expiry(PATIENCE).find_all(lists)), false);
        }
        self.finish()
    }

    fn hear_accounts(&mut self, message: &mut Message) {
        let ((ends, end), waited_ms) = (message.parts.take::<Resolved>(), crate::ms_since(message.since));
        let may_leave = self.may_leave();
        let rest = match end {
            None if self.bank.has_given_up(message.since) => Some(Resolved::Alone),
            None if Moment::now() < message.due() => None,
            None => Some(Resolved::Failed(silent(THE_HUB))),
            Some(Break::Call(error)) if is_too_much(&error) => Some(Resolved::Alone),
            Some(Break::Call(error)) => heard::<()>(THE_HUB, Some(Err(error))).err().map(Resolved::Failed),
            Some(Break::Later(error)) => Some(Resolved::Failed(no_answer(THE_HUB, &error))),
        };
        for list in self.awaiting(message).chunk_by(|one, other| one.0 == other.0) {
            let Some(end) = ends.iter().find(|it| it.0 == list[0].0).map(|it| &it.1).or(rest.as_ref()) else {
                continue;
            };
            let (found, banks_ms) = match end {
                Resolved::Accounts(found, banks_ms) if may_leave => (Found::read(found), *banks_ms),
                Resolved::Failed(error) if !is_lasting(error) => {
                    list.iter().for_each(|it| self.fail(it.1, error.clone()));
                    continue;
                }
                _ => (Vec::new(), 0),
            };
            let mut found = found.into_iter();
            for &(_, nth) in list {
                let (slip, progress) = (&self.lot.terms.slips[nth], &mut self.lot.progress[nth]);
                match found.next().filter(|_| !progress.is_spilled) {
                    Some(Found::Account(account)) => {
                        progress.waits_ms = [banks_ms, waited_ms.saturating_sub(banks_ms), 0].map(if_slow);
                        // It waits for no message until it has left.
                        (progress.payee, progress.message) = (account, u8::MAX);
                        self.ready.push(nth as u8);
                    }
                    found => match found.and_then(|it| refusal_of(slip, it)) {
                        Some(error) => {
                            progress.message = u8::MAX;
                            self.wrong.push((nth as u8, error));
                        }
                        None => self.set_apart(nth, Heard::Nothing),
                    },
                }
            }
        }
    }

    fn begin_check(&mut self) {
        let orders = std::mem::take(&mut self.wrong);
        let keys = Vec::from_iter(orders.iter().map(|it| self.lot.terms.slips[usize::from(it.0)].key()));
        let are_unused = self.bank.place.party.call("are_unused", (keys,));
        self.trip.checks.push(Check { orders, are_unused, until: Moment::now() + CHECKING });
    }

    fn hear_check(&mut self, check: Check) {
        let answer = check.are_unused.settled();
        if answer.is_none() && Moment::now() < check.until {
            return self.trip.checks.push(check);
        }
        let mut are_unused = answer.and_then(Result::ok).filter(|_| self.may_leave()).into_iter().flatten();
        for (nth, error) in check.orders {
            match are_unused.next() {
                Some(true) => self.fail(nth.into(), error),
                _ => self.set_apart(nth.into(), Heard::Failed(error)),
            }
        }
    }

    fn hear_ends(&mut self, message: &mut Message) {
        let (waited_ms, mut open) = (if_slow(crate::ms_since(message.since)), self.awaiting(message));
        let ends = take_ends(&mut message.parts, &mut open);
        if ends.iter().any(|it| matches!(it.1, End::Paid)) {
            self.bank.pace.spacing.note_answer(crate::ms_since(message.since));
        }
        if ends.iter().any(|it| matches!(it.1, End::Paid | End::Ended(_))) {
            let came = Moment(self.lot.terms.until - ARRIVAL.as_millis() as u64);
            self.bank.crowding.note_end(Moment::now(), self.trip.mark, crate::ms_since(came));
        }
        for (nth, end) in ends {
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
            self.reply(nth, Ok(Eventual::Now(payment)));
        }
        if !open.is_empty() && (Moment::now() >= message.due() || self.bank.has_given_up(message.since)) {
            let open = open.into_iter().map(|(place, nth)| (place, self.hand_over_sent(nth, message.since)));
            let open = open.collect();
            clerk::forward(self.this, Forwarding { parts: message.parts, open });
        }
    }

    /// For an error after which nothing can come of the order. A lasting one needs its ID to be unused.
    fn fail(&mut self, nth: usize, error: Error) {
        if self.lot.progress[nth].is_spilled {
            return self.hand_over(nth, Heard::Failed(error));
        }
        self.bank.lots.forget(&mut self.lot, nth);
        self.reply(nth, Err(error));
    }

    /// Returns what is to be told of its sending.
    fn hand_over_sent(&mut self, nth: usize, since: Moment) -> Resolver<Status> {
        self.bank.spill_from(&mut self.lot, nth);
        let (answer, resolver) = self.bank.lots.take_sending(&self.lot, nth);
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
        self.reply(nth, Ok(Eventual::Later(answer)));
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
        self.note_message(Parts::of(self.hub().with_expiry(PATIENCE).transfer_list(pack(&transfers))), true);
    }

    fn finish(mut self) -> Next {
        if !self.ready.is_empty() {
            self.send();
        }
        if !self.wrong.is_empty() {
            self.begin_check();
        }
        if !self.ended.is_empty() {
            let serial = self.bank.next_serial();
            self.bank.lots.note_ends(serial, self.lot.number, self.ended);
        }
        self.bank.lots.keep(&self.lot);
        for (client, replies) in self.trip.clients().zip(self.replies) {
            if let Client::Batch(answers) = client {
                answers.send(replies);
            }
        }
        if self.trip.messages.is_empty() && self.trip.checks.is_empty() {
            Next::End(self.answer)
        } else {
            Next::Wait(self.trip)
        }
    }
}

/// Why an order is not to be paid, as a look-up of its own would have said.
fn refusal_of(slip: &Slip<'_>, found: Found) -> Option<Error> {
    match found {
        Found::NoAlias => Some(aliases::no_alias(aliases::split(slip.alias?).ok()?.0)),
        Found::Another(result, name) => {
            Some(intake::wrong_name(slip.alias?, slip.name?, Checked { result, name }))
        }
        Found::Account(_) | Found::Unsaid => None,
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
