//! Paying a file's items, a chunk at a time, at a pace that leaves room for other clients.
//!
//! Chunks begin one after another, so that at most one is ahead of any client in the vat's queue. Each has a *lane* until any
//! of its items has ended. So a slow payer's ledger slows the file, and a payee's that is cut off holds up only its own items.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{File, FileStatus, Header, ItemOutcome, Payment};
use crate::{
    Cause, Escrow, Label, Leg, Outcome, Refusal, Side, Status, Teller,
    cause::Reason,
    escrow::{
        attempt::{Head, Terms, Try},
        book::{Found, sorted},
        courier::{Courier, Task},
        links::Flow,
        round::{InHand, Round},
        routes::{Atlas, Routes},
        tries::Near,
    },
    id::Id,
    packing::{pack, unpack},
    wire::Move,
};

/// Enough for the full pace while a settlement takes 0.25 s, as between distant sites.
const LANES: u32 = 125;
/// Between the beginnings of two chunks.
const GAP: Duration = Duration::from_millis(2);
/// How much lost time the pace makes up for.
const MOST_LAG_MS: u64 = 2;
/// How long a lane waits for its chunk, and an item that was refused for now before its next try.
const PAUSE: Duration = Duration::from_secs(1);

#[record(packed)]
#[derive(Default)]
pub(super) struct Pace {
    /// The items before this one have been given to a lane.
    begun: u32,
    lanes: u32,
    next_at: Moment,
    /// A chunk has its lane, and has yet to begin.
    is_waiting: bool,
}

impl Pace {
    /// An item that an earlier sending refused is yet to be tried again.
    pub fn is_final(&self, item: u32, end: &Ending) -> bool {
        item < self.begun || !matches!(end, Ending::Refused(_))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Ending {
    Committed,
    Refunded(Reason),
    Refused(Reason),
}

impl Ending {
    pub fn show(self, item: u32) -> ItemOutcome {
        let (outcome, reason) = match self {
            Self::Committed => (Some(Outcome::Committed), None),
            Self::Refunded(reason) => (Some(Outcome::Refunded), Some(reason)),
            Self::Refused(reason) => (None, Some(reason)),
        };
        let (code, reason) = reason.map(|it| (it.code, it.text)).unzip();
        ItemOutcome { item, outcome, code, reason }
    }

    pub fn refusal(&self) -> Option<&Reason> {
        if let Self::Refused(reason) = self { Some(reason) } else { None }
    }

    fn count_in<'a>(&self, status: &'a mut FileStatus) -> &'a mut u32 {
        match self {
            Self::Committed => &mut status.committed,
            Self::Refunded(_) => &mut status.refunded,
            Self::Refused(_) => &mut status.refused,
        }
    }

    /// `None` if it is to be tried, or looked at, again. A refusal that may pass never stands, since the item may have been paid.
    fn of(answer: Result<Status>) -> Option<Self> {
        match answer {
            Ok(Status { outcome: Outcome::Pending, .. }) => None,
            Ok(Status { outcome: Outcome::Committed, .. }) => Some(Self::Committed),
            Ok(Status { code, reason, .. }) => {
                Some(Self::Refunded(Reason::new(code.unwrap_or(Cause::Declined), reason.unwrap_or_default())))
            }
            Err(error) => {
                let code = error.data().map_or(Cause::NotAllowed, |refusal: Refusal| refusal.code);
                (!code.is_passing()).then(|| Self::Refused(Reason::new(code, error.to_string())))
            }
        }
    }
}

type Items = Vec<(u32, Option<u64>)>;

/// Those items of one chunk that have yet to end.
#[record]
#[derive(Clone)]
pub(in crate::escrow) struct Step {
    file: Ref<File>,
    /// The places of the chunk's first and last items.
    chunk: (u32, u32),
    /// Each item's place, and its try's number if it has one, packed.
    items: Bytes,
    /// By place. At first only the last to each ledger has one, since the others will nearly always have ended before it.
    answers: Vec<(u32, Promise<Status>)>,
    /// When they are to get their tries. It is `None` once they have.
    begin_at: Option<Moment>,
    /// From then on, its items are tried less often.
    late_at: Moment,
    has_lane: bool,
    /// How often its tries have been found unanswered.
    #[serde(default, rename = "looks")]
    looks: u32,
}

#[tails]
impl Step {
    pub async fn take(self, this: Ref<Escrow>) {
        let answers = Vec::from_iter(self.answers.iter().map(|(_, answer)| answer.cast::<Any>()));
        match self.begin_at {
            Some(at) => sleep_until(at).await,
            None if self.has_lane && !answers.is_empty() => _ = timeout(PAUSE, first(&answers)).await,
            None => {
                let (now, timed_out) = (Moment::now(), self.late_at + PAUSE);
                let next = now + PAUSE * (1 << self.looks.min(5));
                _ = timeout_at(if now < timed_out { next.min(timed_out) } else { next }, join_all(&answers))
                    .await
            }
        }
        let next = match self.begin_at {
            Some(_) => Some(this.update(|escrow| escrow.begin_items(this, &self))),
            None if self.has_lane => {
                self.file.update(|file| {
                    file.pace.lanes -= 1;
                    file.go_on(this, self.file);
                });
                Some(Self { has_lane: false, ..self })
            }
            None => this.update(|escrow| escrow.collect_items(this, &self)),
        };
        if let Some(next) = next {
            tail!(Escrow::run_errand(this, Task::Pay(next)));
        }
    }
}

impl Escrow {
    fn begin_items(&mut self, this: Ref<Self>, step: &Step) -> Step {
        let (first, last) = step.chunk;
        let (id, teller, header, row) = step
            .file
            .read(|file| (file.status.id.clone(), file.teller, file.header.get(&0), file.items.get(&last)));
        let (header, row) = header.zip(row).expect("a file keeps its header and its items");
        // It keeps its lane, so that a file waits in one call.
        if !self.recovery.is_open()
            || self.links.find(&header.payer.0).is_some_and(|link| link.standing.gap.is_some())
        {
            let begin_at = Moment::now() + PAUSE;
            return Step { begin_at: Some(begin_at), late_at: step.late_at + PAUSE, ..step.clone() };
        }
        let payments: Vec<Payment> = unpack(&row);
        vatkeep_sdk::declare_items(payments.len() as _);
        let refusals = step.file.read(|file| file.replayed_refusals(step.chunk));
        let works = |teller, amount| {
            self.ledger_of(this, &Leg::new::<Teller>(teller, header.payer.1, amount), true).is_ok()
        };
        let payees: Vec<_> =
            step.file.read(|file| payments.iter().map(|it| file.payees.get(&(it.0 as u32))).collect());
        let may_pay = match self.replayed_tellers(step.file) {
            Some(works) => Vec::from_iter(payments.iter().map(|it| works(0) && works(1 + it.0))),
            None => {
                let has_payer = works(teller, -1);
                Vec::from_iter(
                    payees.into_iter().map(|payee| has_payer && payee.is_none_or(|it| works(it, 1))),
                )
            }
        };
        let (mut round, mut items, mut ends) = (Round::new(), Vec::new(), Vec::new());
        let (mut lasts, mut atlas, mut replayed) = (BTreeMap::new(), Atlas::default(), Vec::new());
        for (item, _) in unpack::<Items>(&step.items) {
            if let Some(end) = super::logged::replayed_refusal(&refusals, item) {
                replayed.push((item, end));
                continue;
            }
            match self.draft_item(
                this,
                &format!("{id}/{item}"),
                &header,
                &payments[(item - first) as usize],
                may_pay[(item - first) as usize],
                &mut atlas,
            ) {
                Ok(attempt) => {
                    self.counts.admitted += 1;
                    items.push((item, Some(self.counts.admitted)));
                    // Only a promise keeps the cause of a refusal, so each that is tried again has one.
                    let group = if step.has_lane { payments[(item - first) as usize].0 } else { round.len() };
                    lasts.insert(group, (item, round.len()));
                    round.push(self.enter(self.counts.admitted, attempt));
                }
                Err(answer) => match Ending::of(answer).filter(|end| self.may_end(end)) {
                    Some(end) => ends.push((item, end)),
                    None => items.push((item, None)),
                },
            }
        }
        let promise = |(item, place): (u32, usize)| {
            let InHand { number, attempt } = &mut round[place];
            (item, self.replies.promise(*number, attempt))
        };
        let answers = lasts.into_values().map(promise).collect();
        if !self.queue.needs_no_company(&round) {
            self.gather(this, &round);
            self.put_down(&mut round);
        } else if let Some(mut flight) = self.launch(this, round, None) {
            flight.is_bulk = true;
            Courier::spawn(this, Task::Carry(flight));
        }
        self.log_refusals(step.file, &ends);
        ends.append(&mut replayed);
        step.file.update(|file| {
            file.note_ends(this, step.chunk, ends.clone());
            if step.has_lane {
                file.pace.is_waiting = false;
                file.go_on(this, step.file);
            }
        });
        Step { items: pack(&items), answers, begin_at: None, looks: 0, ..*step }
    }

    /// Notes how the step's tries have ended. It waits for any that have not, and then tries again those that came to nothing.
    fn collect_items(&mut self, this: Ref<Self>, step: &Step) -> Option<Step> {
        let (mut items, mut answers, mut ends) = (Items::new(), Vec::new(), Vec::new());
        let mut near = Near::default();
        let mut pause = if Moment::now() > step.late_at { 30 * PAUSE } else { PAUSE };
        for (item, number) in unpack::<Items>(&step.items) {
            let promised = step.answers.iter().find(|(its, _)| *its == item).map(|(_, it)| *it);
            let answer = match (promised.and_then(Promise::settled), number) {
                (None, Some(number)) => match self.tries.get(number, &mut near).map(|it| (it.answer(), it)) {
                    // A ledger that is away may not apply it for days.
                    Some((None, attempt))
                        if attempt.outcome() != Outcome::Pending
                            && Moment::now() > attempt.begun() + 3 * PAUSE =>
                    {
                        Some(Ok(attempt.status()))
                    }
                    Some((None, attempt)) => {
                        let answer = promised.unwrap_or_else(|| {
                            let mut round = vec![InHand { number, attempt }];
                            let answer = self.replies.promise(number, &mut round[0].attempt);
                            self.put_down(&mut round);
                            answer
                        });
                        answers.push((item, answer));
                        items.push((item, Some(number)));
                        continue;
                    }
                    Some((answer, _)) => answer,
                    None => {
                        // If it was refused, only another try can say why.
                        pause = Duration::ZERO;
                        self.pruned_item(step.file, item, number).map(Ok)
                    }
                },
                (promised, _) => promised,
            };
            match answer.and_then(Ending::of).filter(|end| self.may_end(end)) {
                Some(end) => ends.push((item, end)),
                None => items.push((item, None)),
            }
        }
        self.log_refusals(step.file, &ends);
        step.file.update(|file| file.note_ends(this, step.chunk, ends.clone()));
        let begin_at = answers.is_empty().then(|| Moment::now() + pause);
        (!items.is_empty()).then(|| Step {
            items: pack(&items),
            answers,
            begin_at,
            looks: step.looks + 1,
            ..*step
        })
    }

    /// A try that has no row was refused, unless its ID still leads to it.
    fn pruned_item(&self, file: Ref<File>, item: u32, number: u64) -> Option<Status> {
        let id = file.read(|file| format!("{}/{item}", file.status.id));
        self.find(&id).filter(|_| self.numbers.get(&self.key(&id)) == Some(number)).map(Found::status)
    }

    /// Gives the item's answer instead, if it needs no try or can have none.
    fn draft_item(
        &mut self,
        this: Ref<Self>,
        text: &str,
        header: &Header,
        payment: &Payment,
        may_pay: bool,
        atlas: &mut Atlas,
    ) -> Result<Try, Result<Status>> {
        let (id, Payment(ledger, account, amount, reference)) = (Id::of(text), payment);
        let legs =
            [(&header.payer.0, header.payer.1, -amount), (&header.ledgers[*ledger], *account, *amount)];
        let payer = Side { ledger: header.payer.0.clone(), account: header.payer.1 };
        let shared = self.find_by(text, &id, None);
        // Another account's settlement may have the ID. If it was this account's after all, its ledger says so.
        let id_per_payer = shared.is_some();
        let given =
            || legs.map(|(ledger, account, amount)| (amount, account, Label::Connected(ledger.clone())));
        let is_item =
            |found: &Found| matches!(found, Found::Kept(kept) if sorted(kept.legs.clone()) == given());
        if let Some(found) =
            shared.filter(is_item).or_else(|| id_per_payer.then(|| self.find_by(text, &id, Some(&payer)))?)
        {
            let used =
                || Cause::IdUsed.refusal(format!("the ID `{text}` was used for other legs, or is pruned"));
            return Err(Some(found).filter(is_item).map(Found::status).ok_or_else(used));
        }
        if !may_pay {
            return Err(Err(Cause::NotAllowed.refusal("the payer's or the payee's teller has been revoked")));
        }
        if let Err(reason) = self.retention.check(&id)
            && id
                .as_item()
                .and_then(|(file, _)| self.files.by_id.get(file))
                .is_none_or(|file| file.read(|it| it.is_too_old.contains(&0)))
        {
            return Err(Err(reason.into()));
        }
        let mut routes = Routes::default();
        for (leg, (ledger, account, amount)) in (0..).zip(legs) {
            self.route(this, (atlas, &mut routes), ledger.clone(), Move { leg, account, amount }, None)
                .map_err(Err)?;
        }
        if let Some((ledger, _)) = routes.links().find(|(_, link)| link.flow == Flow::Stalled) {
            return Err(Err(Cause::Busy.refusal(format!("the link to `{ledger}` has no room"))));
        }
        let (parts, reference, timeout_ms) =
            (routes.into_parts().map_err(Err)?.0, reference.clone(), header.timeout_ms);
        let terms = Terms {
            submitted: now(),
            parts,
            reference,
            timeout_ms,
            has_when: false,
            is_early: false,
            when_from: None,
            id_per_payer,
            deadline: None,
        };
        let head = Head { is_item: true, ..terms.head(Moment::now()) };
        let attempt = Try::new(id, terms, head);
        self.witnesses.check(&attempt).map_err(Err)?;
        Ok(attempt)
    }

    pub(in crate::escrow) fn note_file_done(&mut self, id: &str) {
        let this = self.this();
        match self.files.by_id.get(id).filter(|file| file.update(File::catch_up)) {
            Some(file) => file.update(|it| it.go_on(this, file)),
            None => self.files.done.insert(&(now(), id.to_owned()), &()),
        }
    }
}

impl File {
    /// A file that is sent again once it is done tries its refused items again. Returns whether it has any.
    pub(super) fn begin_anew(&mut self) -> bool {
        let has_any = self.status.done && self.status.refused > 0;
        if has_any {
            (self.status.refused, self.status.done, self.pace.begun) = (0, false, 0);
            self.has_all_counts.insert(&0, &());
        }
        has_any
    }

    /// Gives a free lane the next chunk.
    pub(super) fn go_on(&mut self, escrow: Ref<Escrow>, this: Ref<Self>) {
        if self.pace.lanes < LANES
            && !self.pace.is_waiting
            && let Some((last, _)) = self.items.iter_from(&self.pace.begun).next()
        {
            let (first, at) =
                (self.pace.begun, self.pace.next_at.max(Moment(Moment::now().0.saturating_sub(MOST_LAG_MS))));
            self.pace =
                Pace { begun: last + 1, lanes: self.pace.lanes + 1, next_at: at + GAP, is_waiting: true };
            let timeout = Duration::from_millis(self.header.get(&0).map_or(0, |header| header.timeout_ms));
            let (chunk, mut items, mut ends) = ((first, last), Items::new(), Vec::new());
            let earlier = self.ends.remove(&last).map(|row| unpack::<Vec<Option<Ending>>>(&row));
            let mut earlier = earlier.into_iter().flatten();
            for item in first..=last {
                match earlier.next().flatten() {
                    None | Some(Ending::Refused(_)) => items.push((item, None)),
                    Some(end) => {
                        *end.count_in(&mut self.status) -= u32::from(self.has_all_counts.contains(&0));
                        ends.push((item, end));
                    }
                }
            }
            self.note_ends(escrow, chunk, ends);
            let step = Step {
                file: this,
                chunk,
                items: pack(&items),
                answers: Vec::new(),
                begin_at: Some(at),
                late_at: at + timeout,
                has_lane: true,
                looks: 0,
            };
            Courier::spawn(escrow, Task::Pay(step));
        }
    }

    fn note_ends(&mut self, escrow: Ref<Escrow>, (first, last): (u32, u32), new: Vec<(u32, Ending)>) {
        if new.is_empty() {
            return;
        }
        let none = || vec![None; (last + 1 - first) as usize];
        let (mut ends, status) =
            (self.ends.get(&last).map_or_else(none, |row| unpack(&row)), &mut self.status);
        for (item, end) in new {
            *end.count_in(status) += 1;
            ends[(item - first) as usize] = Some(end);
        }
        self.ends.insert(&last, &pack(&ends));
        status.done = status.committed + status.refunded + status.refused == status.count;
        if status.done {
            Courier::spawn(escrow, Task::Shelve(status.id.clone()));
        }
        if let Some((_, news)) = self.news.take() {
            news.fulfil(());
        }
    }
}
