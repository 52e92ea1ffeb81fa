//! Waiting for ledgers' answers.
//!
//! A vat can wait only in a call. A *flight* is such a call: it has some messages that await answers, and the timeouts of
//! their tries, and no other state. A lone settlement's own call is its flight, so that it costs no crank of any other.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::Failure;

use super::{
    Escrow, Status,
    attempt::{Event, Stage, vetted},
    courier::{Courier, Task},
    lone::Lone,
    manifest::{HEARD, Manifest, Message, Timeout},
    round::{InHand, Round, find},
    settle::Next,
    suspects::is_trap,
};
use crate::{
    Cause,
    ledger::DoorCalls,
    wire::{self, Answer, End},
};

/// How long answers that have come may wait for the rest of their flight's, or a timeout goes unchecked.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// Each wake writes the whole flight again, so one that wakes for each answer is split at this many.
const MOST_WAKES: usize = 16;
/// Each wake also writes its tries, so a single try with more messages than that lets its answers gather for this long.
/// So does a flight of many tries that is late already, as each is behind a cut.
const GATHERING: Duration = Duration::from_millis(50);
/// A try needs all its ledgers, so to land at each answer would mostly be for nothing. A flight with this many items lets the rest
/// gather for half as long as the first took, and no longer than this.
const CROWD: usize = 16;
const CROWD_GATHERING: Duration = Duration::from_millis(10);

pub(super) type Sent = (Message, Promise<Option<Bytes>>);

#[record(compact)]
#[derive(Clone)]
pub(super) struct Flight {
    answers: Vec<Promise<Option<Bytes>>>,
    manifest: Bytes,
    /// Its tries each need every answer, so it wakes once for them all, or at an objection.
    is_joint: bool,
    until: Option<Moment>,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    is_wide: bool,
    /// No one is in a hurry for any one of its tries, so it too lets answers gather.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_bulk: bool,
    /// Of its tries, only so that `vatkeep why` finds the call. One of many gets them once it has waited in vain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ids: Vec<String>,
    /// When its first messages left, if it has so many tries that answers should gather for a part of the time that they have taken.
    #[serde(default, rename = "left_at", skip_serializing_if = "Option::is_none")]
    left_at: Option<Moment>,
}

impl Flight {
    fn new(sent: Vec<Sent>, timeouts: Vec<Timeout>, is_joint: bool, is_patient: bool) -> Self {
        Self::of_history(incarnation(), sent, timeouts, is_joint, is_patient)
    }

    pub fn of_history(
        history: u64,
        sent: Vec<Sent>,
        timeouts: Vec<Timeout>,
        is_joint: bool,
        is_patient: bool,
    ) -> Self {
        let due = timeouts.iter().map(|(_, due)| Moment(due.0.saturating_add(1))).min();
        let until = due.into_iter().chain((!is_patient).then(|| Moment::now() + PATIENCE)).min();
        let items: usize = sent.iter().map(|(message, _)| message.parts.len()).sum();
        let left_at = (!is_joint && sent.len() > 1 && items >= CROWD).then(Moment::now);
        let (messages, answers) = sent.into_iter().unzip();
        Self {
            answers,
            manifest: Manifest { history, messages, timeouts }.pack(),
            is_joint,
            until,
            is_wide: false,
            is_bulk: false,
            ids: Vec::new(),
            left_at,
        }
    }

    pub async fn wait(&self) {
        if self.is_wide || self.is_bulk && !self.is_late() && self.has_time() {
            _ = timeout(GATHERING, join_all(&self.answers)).await;
        }
        match (self.until, self.is_joint) {
            (Some(until), _) if self.answers.is_empty() => sleep_until(until).await,
            (Some(until), true) => _ = timeout_at(until, try_join_all(&self.answers)).await,
            (Some(until), false) => _ = timeout_at(until, first(&self.answers)).await,
            (None, _) if self.answers.is_empty() => {}
            (None, true) => _ = try_join_all(&self.answers).await,
            (None, false) => _ = first(&self.answers).await,
        }
        let span = match self.left_at {
            _ if self.is_late() => GATHERING,
            Some(left_at) => (left_at.elapsed() / 2).min(CROWD_GATHERING),
            None => return,
        };
        if span >= Duration::from_millis(1) && self.has_time() {
            _ = timeout(span, join_all(&self.answers)).await;
        }
    }

    /// Whether answers can gather without any try's timing out for that.
    fn has_time(&self) -> bool {
        self.until.is_none_or(|until| until > Moment::now() + PATIENCE / 2)
    }

    fn is_late(&self) -> bool {
        self.ids.len() > 1
    }
}

/// What a crank leaves to be waited for.
#[derive(Default)]
pub(super) struct Aloft {
    /// Sent by earlier cranks.
    earlier: Vec<Sent>,
    sent: Vec<Sent>,
    timeouts: Vec<Timeout>,
    ids: Vec<String>,
}

impl Aloft {
    /// For a round whose tries have no flight yet.
    pub fn of(round: &Round, sent: Vec<Sent>) -> Self {
        Self {
            sent,
            timeouts: round.iter().filter_map(|it| Some((it.number, it.attempt.deadline()?))).collect(),
            ..Self::default()
        }
    }

    fn is_joint(&self) -> bool {
        let tries = |sent: &Sent| Vec::from_iter(sent.0.parts.iter().map(|(number, _)| *number));
        let have_same_tries = |pair: &[Sent]| match (&pair[0].0.parts[..], &pair[1].0.parts[..]) {
            ([one], [other]) => one.0 == other.0,
            (one, other) => one.len() == other.len() && tries(&pair[0]) == tries(&pair[1]),
        };
        self.earlier.is_empty() && self.ids.len() <= 1 && self.sent.windows(2).all(have_same_tries)
    }

    fn wakes_often(&self) -> bool {
        self.earlier.len() + self.sent.len() > MOST_WAKES && !self.is_joint()
    }

    fn needs_splitting(&self) -> bool {
        let mut tries =
            self.earlier.iter().chain(&self.sent).flat_map(|(message, _)| &message.parts).map(|it| it.0);
        self.wakes_often() && tries.next().is_some_and(|first| tries.any(|other| other != first))
    }

    pub fn into_flight(mut self, this: Ref<Escrow>, round: &Round) -> Option<Flight> {
        let is_joint = self.is_joint() && !round.iter().any(|it| it.attempt.needs_one_answer());
        let is_split = self.needs_splitting();
        let is_wide = self.wakes_often() && !is_split;
        self.sent.append(&mut self.earlier);
        while is_split && self.sent.len() > MOST_WAKES {
            let some = self.sent.split_off(self.sent.len() - MOST_WAKES);
            Courier::spawn(this, Task::Carry(Flight::new(some, Vec::new(), false, false)));
        }
        // Until its timeout, nothing needs the votes of a plain try but all together.
        let has_only_votes = || round.iter().all(|it| it.attempt.end().is_none() && !it.attempt.has_when);
        let is_patient = match self.sent.len() {
            0 if self.timeouts.is_empty() => return None,
            0 => false,
            count => !self.ids.is_empty() && (count == 1 || !is_joint || has_only_votes()),
        };
        Some(Flight { is_wide, ids: self.ids, ..Flight::new(self.sent, self.timeouts, is_joint, is_patient) })
    }
}

/// Stops waiting for the hooks of tries that can no longer commit.
#[cold]
fn waive_votes(round: &mut Round, awaited: &mut Vec<Sent>) {
    let votes = awaited.iter().filter(|(message, _)| message.is_vote);
    let mut votes = BTreeSet::from_iter(votes.map(|(message, _)| message.parts[0]));
    for InHand { number, attempt } in round {
        if attempt.waives_votes(|part| votes.contains(&(*number, part))) {
            for part in 0..attempt.parts().len() {
                if attempt.parts()[part].stage == Stage::Asked && votes.remove(&(*number, part)) {
                    attempt.apply(Event::VoteWaived(part));
                }
            }
        }
    }
    awaited.retain(|(message, _)| !message.is_vote || votes.contains(&message.parts[0]));
}

impl Escrow {
    /// Reads the answers that have come, and acts on them and on the timeouts. The tries in `also` are taken up too. With
    /// none such it takes only a slice, and gives the rest a flight of their own.
    fn read_answers(&mut self, this: Ref<Self>, flight: &Flight, mut also: Vec<u64>) -> (Round, Aloft) {
        let Manifest { history, messages, mut timeouts } = Manifest::unpack(&flight.manifest);
        if history != incarnation() {
            return (self.take_up(also), Aloft::default());
        }
        let (mut earlier, mut answered) = (Vec::new(), Vec::with_capacity(messages.len()));
        let (is_sliced, mut declined) = (also.is_empty(), BTreeSet::new());
        for (message, &promise) in messages.into_iter().zip(&flight.answers) {
            match promise.settled() {
                Some(answer) => {
                    also.extend(message.parts.iter().map(|(number, _)| number));
                    let answer = wire::read_answer(answer, message.parts.len());
                    let places = answer.iter().flat_map(|it| &it.objections).map(|it| it.0 as usize);
                    declined.extend(places.filter_map(|place| Some(message.parts.get(place)?.0)));
                    answered.push(((message, promise), answer));
                }
                None => earlier.push((message, promise)),
            }
        }
        let (now, is_last) = (Moment::now(), earlier.is_empty());
        let is_checked = |due: Moment| is_last || now > due;
        also.extend(timeouts.iter().filter(|(_, due)| is_checked(*due)).map(|(number, _)| number));
        if also.len() > 4 {
            vatkeep_sdk::declare_items(also.len() / 2);
        }
        let (mut round, rest) = match is_sliced {
            true => self.take_up_slice(also, |number| declined.contains(&number)),
            false => (self.take_up(also), None),
        };
        let is_left = |number: u64| rest.is_some_and(|first| number >= first);
        // A message may have expired with its tries' time, which another flight keeps.
        if timeouts.iter().any(|(_, due)| now > *due) || answered.iter().any(|(_, answer)| answer.is_err()) {
            self.advance(&mut round);
        }
        let mut unheard = Vec::new();
        for ((mut message, promise), answer) in answered {
            self.hear(this, &mut round, &message, answer, &mut earlier);
            if rest.is_some() && message.parts.iter().any(|(number, _)| is_left(*number)) {
                message.parts.iter_mut().filter(|it| !is_left(it.0)).for_each(|it| it.0 = HEARD);
                unheard.push((message, promise));
            }
        }
        if rest.is_some() {
            let left =
                timeouts.extract_if(.., |(number, due)| is_left(*number) && is_checked(*due)).collect();
            Courier::spawn(this, Task::Carry(Flight::new(unheard, left, false, false)));
        }
        if earlier.iter().any(|(message, _)| message.is_vote) {
            waive_votes(&mut round, &mut earlier);
        }
        self.advance(&mut round);
        timeouts.retain(|&(number, due)| match find(&mut round, number) {
            Some(it) => it.attempt.end().is_none() && now <= due,
            None => !is_checked(due),
        });
        (round, Aloft { earlier, timeouts, ..Aloft::default() })
    }

    /// Adds to `awaited` each vote that is still to come.
    fn hear(
        &mut self,
        this: Ref<Self>,
        round: &mut Round,
        message: &Message,
        answer: Result<Answer>,
        awaited: &mut Vec<Sent>,
    ) {
        let (answer, times, grounds, undone) = match answer {
            Ok(Answer { objections, times, grounds, undone }) => (Ok(objections), times, grounds, undone),
            Err(error) => (Err(error), None, Vec::new(), Vec::new()),
        };
        if answer.iter().flatten().any(|(_, it)| wire::is_for_room(it)) {
            self.begin_sweep(this, &message.ledger);
        }
        let mut answer = answer.map(|objections| objections.into_iter().peekable());
        let (mut is_lost, mut is_refused, now) = (false, false, Moment::now());
        for (place, &(number, part)) in (0..).zip(&message.parts) {
            let said = answer.as_mut().map(|objections| objections.next_if(|(its, _)| *its == place));
            let Some(it) = find(round, number).filter(|it| it.attempt.parts()[part].is_sent) else {
                continue;
            };
            // One that does nothing would be asked again without a pause.
            if place > 0 && undone.binary_search(&place).is_ok() && it.attempt.end().is_some() {
                it.attempt.apply(Event::Undone(part));
                continue;
            }
            it.attempt.time_answer(part, now);
            if let (Some(times), Some(End::Committed)) = (&times, it.attempt.end()) {
                it.attempt.note_applied(part, times.of(place));
            }
            if let Ok(nth) = grounds.binary_search_by_key(&place, |it| it.0) {
                it.hear_grounds(Some(part), &grounds[nth].1, &self.secret());
            }
            let said = said.map(|objection| objection.map(|(_, objection)| objection));
            let is_revived = it.attempt.parts()[part].stage == Stage::Revived;
            if is_revived && self.awaits_upgrade(it, part, said.as_ref().ok().and_then(Option::as_ref)) {
                continue;
            }
            let has_declined = matches!(said, Ok(Some(wire::Objection::Declined(_))));
            let has_trapped = said.as_ref().is_err_and(|error| !message.is_vote && is_trap(error));
            let answer = match said {
                Ok(objection) => Ok(objection.map(vetted)),
                Err(error) => {
                    let is_shared = message.parts.len() > 1;
                    Err(Failure { is_shared, ..it.attempt.failure(part, error, message.is_vote) })
                }
            };
            let Message { is_vote, is_remote, .. } = *message;
            let effects = it.attempt.apply(Event::Heard { part, answer, is_vote, is_remote });
            // It is yet to be sent the code, which a backup may lack though it has later tries.
            if has_declined && it.attempt.parts()[part].stage == Stage::Held {
                self.note_late_refund(&message.ledger, number);
            }
            if effects.ask_for_vote {
                awaited.push(self.ask_for_vote(message, number, part));
            }
            if effects.go_on {
                Courier::spawn(this, Task::GoOnFunded(number));
            }
            if effects.go_alone {
                self.suspects.add(number);
            }
            is_refused |= effects.stall;
            match effects.resync && has_trapped {
                true => self.put_off(this, it, part),
                false => is_lost |= effects.resync,
            }
        }
        if is_refused {
            self.stall(this, &message.ledger);
        } else if is_lost {
            self.resync(&message.ledger);
        }
    }

    #[cold]
    fn ask_for_vote(&self, Message { ledger, is_remote, .. }: &Message, number: u64, part: usize) -> Sent {
        let message = Message {
            ledger: ledger.clone(),
            is_remote: *is_remote,
            is_vote: true,
            parts: vec![(number, part)],
        };
        (message, self.links.get(ledger).door().vote(ledger, number))
    }

    /// Carries a flight on. While it has more answers to come, its ends wait for the end of the commit group, to share messages.
    pub(super) fn land(&mut self, this: Ref<Self>, flight: &Flight) -> Option<Flight> {
        let (mut round, mut aloft) = self.read_answers(this, flight, Vec::new());
        self.note_votes(&round);
        if flight.is_joint || aloft.earlier.is_empty() && self.queue.needs_no_company(&round) {
            aloft.sent = self.post(this, &mut round, None).0;
        } else {
            self.gather(this, &round);
        }
        // The ends of a late flight are likely to be late too, so it does not wake to find that out.
        if aloft.earlier.len() == flight.answers.len() || flight.is_late() && !aloft.sent.is_empty() {
            aloft.ids = if flight.ids.is_empty() { self.ids_of(&aloft.earlier) } else { flight.ids.clone() };
        }
        self.put_down(&mut round);
        let is_same = aloft.sent.is_empty();
        let next = aloft.into_flight(this, &round)?;
        let left_at = if is_same { next.left_at.and(flight.left_at) } else { next.left_at };
        Some(Flight { is_bulk: flight.is_bulk, left_at, ..next })
    }

    fn ids_of(&self, sent: &[Sent]) -> Vec<String> {
        let numbers = sent.iter().flat_map(|(message, _)| &message.parts).map(|(number, _)| *number);
        self.take_up_slice(numbers.collect(), |_| false)
            .0
            .into_iter()
            .map(|it| it.attempt.id.into())
            .collect()
    }

    /// As `land`, for the call of a lone settlement's client.
    pub(super) fn land_alone(&mut self, this: Ref<Self>, number: u64, flight: &Flight) -> Next {
        let (mut round, mut aloft) = self.read_answers(this, flight, vec![number]);
        self.note_votes(&round);
        if self.recovery.may_decide(number) {
            aloft.sent = self.post(this, &mut round, None).0;
        }
        self.go_on_alone(this, number, round, aloft, true)
    }

    /// The client's call stays the flight only if it `may_wait`, and for as long as no other call has any of the try's messages.
    pub(super) fn go_on_alone(
        &mut self,
        this: Ref<Self>,
        number: u64,
        mut round: Round,
        mut aloft: Aloft,
        may_wait: bool,
    ) -> Next {
        self.announce(&mut round);
        let Some(attempt) = round.first_mut().map(|it| &mut it.attempt) else {
            let dropped = || {
                Err(Cause::UnderWay.refusal("this try was dropped; it moved nothing, and may be repeated"))
            };
            return Next::answer(self.attempt(number).and_then(|it| it.answer()).unwrap_or_else(dropped));
        };
        let count = aloft.earlier.len() + aloft.sent.len();
        let next = match attempt.answer().filter(|_| !attempt.is_deferred()) {
            Some(answer) => Some(Next::answer(answer)),
            None if may_wait
                && count > 0
                && !attempt.makes_way()
                && !attempt.owes_anything()
                && !aloft.needs_splitting() =>
            {
                None
            }
            None => Some(Next::Later(self.replies.promise(number, attempt))),
        };
        if next.is_none()
            && aloft.earlier.is_empty()
            && count == attempt.parts().len()
            && !attempt.needs_one_answer()
        {
            let lone = Lone::new(number, attempt);
            self.put_down(&mut round);
            return Next::Alone(lone, aloft.sent.iter().map(|(_, answer)| answer.cast()).collect());
        }
        aloft.ids.extend((count > 0).then(|| attempt.id.clone().into()));
        self.put_down(&mut round);
        match (next, aloft.into_flight(this, &round)) {
            (Some(next), flight) => {
                flight.into_iter().for_each(|flight| Courier::spawn(this, Task::Carry(flight)));
                next
            }
            (None, flight) => Next::Fly(number, flight.expect("it has a message")),
        }
    }

    /// Refunds the only undecided try of a flight that an operator has cancelled, and has another call carry it. Returns the
    /// promise of the answer to the try of its `client`.
    pub(super) fn cancel_flight(
        &mut self,
        this: Ref<Self>,
        client: Option<u64>,
        flight: &Flight,
    ) -> Option<Promise<Status>> {
        let Manifest { messages, timeouts, .. } = Manifest::unpack(&flight.manifest);
        let sent = messages.iter().flat_map(|it| &it.parts).map(|(number, _)| *number);
        let all = sent.chain(timeouts.iter().map(|(number, _)| *number)).chain(client).collect();
        let (mut round, aloft) = self.read_answers(this, flight, all);
        let count = round.iter().filter(|it| it.attempt.can_be_cancelled()).count();
        // Only a trap leaves the call as it was, and tells the operator why.
        assert!(
            count <= 1,
            "{count} settlements share this call; give the ID of one to the escrow's `cancel`"
        );
        for it in round.iter_mut().filter(|it| self.recovery.may_decide(it.number)) {
            it.attempt.timing(Moment::now(), |attempt| attempt.apply(Event::Cancel));
        }
        self.advance(&mut round);
        self.gather(this, &round);
        if let Some(number) = client {
            return Some(self.go_on_alone(this, number, round, aloft, false).into_promise());
        }
        self.put_down(&mut round);
        aloft
            .into_flight(this, &round)
            .into_iter()
            .for_each(|flight| Courier::spawn(this, Task::Carry(flight)));
        None
    }
}
