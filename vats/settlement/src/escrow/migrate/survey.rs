//! One pass over what versions before 0.6 left, for two things that they kept no list of.
//!
//! They let a name pass to another ledger, though its tellers and records go by it. And their ledgers kept no trace of a
//! refund, so each is sent to its payers' ledgers, which then refuse its ID through any escrow.

use vatkeep_sdk::prelude::*;

use super::{Earlier, Record};
use crate::{
    Escrow, Label, SLICE_ROWS,
    escrow::{Courier, Task, links::Flow, names::GONE},
    ledger::DoorCalls,
    packing::{append, pack, unpack},
    party::pause,
    wire::{self, End, Item, Objection, Share},
};

const UNKEPT: Alarm = Alarm::new(
    "unkept_refunds",
    "These ledgers have yet to be told what this escrow refunded before version 0.6, so another escrow could pay those IDs. \
     They are told as soon as they are upgraded and connected.",
);

/// How far it has come.
#[record]
#[derive(Clone, Copy, PartialEq)]
pub(in crate::escrow) enum Survey {
    Names(Option<u64>),
    Records(u64),
    Done,
}

impl Earlier {
    pub fn unkept_at(&self, ledger: &str, from: u64) -> impl Iterator<Item = (u64, Bytes)> {
        let rows = self.unkept_refunds.iter_from(&(ledger.to_owned(), from));
        rows.map_while(move |((its, number), share)| (its == ledger).then_some((number, share)))
    }

    pub fn note_former_name(&mut self, name: &str) {
        if name != GONE && !self.former_names.contains(name) {
            self.former_names.insert(name, &());
        }
    }
}

impl Escrow {
    /// Does a first slice, which has all the names of most escrows.
    pub(super) fn begin_survey(&mut self) {
        self.earlier.survey.insert(&0, &Survey::Names(None));
        self.survey_slice();
    }

    /// For legs that have been given a name since.
    pub(in crate::escrow) fn survey_again(&mut self) {
        match self.earlier.survey.get(&0) {
            None | Some(Survey::Names(_)) => return,
            Some(Survey::Records(_)) => {}
            Some(Survey::Done) => Courier::spawn(self.this(), Task::Survey),
        }
        self.earlier.survey.insert(&0, &Survey::Records(0));
    }

    /// Has another call do the next.
    pub(in crate::escrow) fn survey_slice(&mut self) {
        let next = match self.earlier.survey.get(&0) {
            Some(Survey::Names(after)) => {
                const MOST: usize = 10 * SLICE_ROWS;
                let names = Vec::from_iter(self.connections.numbers_after(after.as_ref()).take(MOST));
                names.iter().for_each(|(_, name)| self.earlier.note_former_name(name));
                names.get(MOST - 1).map_or(Survey::Records(0), |(last, _)| Survey::Names(Some(*last)))
            }
            Some(Survey::Records(after)) => self.survey_records(after).map_or(Survey::Done, Survey::Records),
            Some(Survey::Done) | None => return,
        };
        self.earlier.survey.insert(&0, &next);
        if next != Survey::Done {
            Courier::spawn(self.this(), Task::Survey);
        }
    }

    /// Returns the last that it looked at.
    fn survey_records(&mut self, mut after: u64) -> Option<u64> {
        let mut legs = 0;
        while legs < 2 * SLICE_ROWS {
            let record;
            (after, record) = self.earlier.records.iter_after(Some(&after)).next()?;
            for posting in record.postings() {
                legs += 1;
                if let Label::Connected(name) = posting.ledger {
                    self.earlier.note_former_name(&name);
                }
            }
            self.note_refund(after, &record);
        }
        Some(after)
    }

    /// For a name that has no address yet, and a mandate's fingerprint.
    pub(in crate::escrow) fn check_former_name(&self, name: &str, mandate: u64) -> Result<(), String> {
        if self.connections.contains(name) || self.connections.name_of(mandate).is_some_and(|its| its == name)
        {
            return Ok(());
        }
        match self.earlier.survey.get(&0) {
            Some(Survey::Names(_)) => Err("the escrow is still being upgraded; repeat it".to_owned()),
            _ if self.earlier.former_names.contains(name) => Err(format!(
                "an earlier version connected a ledger as `{name}`, and its tellers and settlements go by that name; \
                 choose another, or if this is that ledger, first call `identify` with {mandate} and the name"
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn note_refund(&mut self, number: u64, record: &Record) {
        for (label, share) in record.is_refunded().then(|| self.shares_of(record)).into_iter().flatten() {
            if let (Label::Connected(ledger), Some(_)) = (label, share.debits().next()) {
                let is_first = self.earlier.unkept_at(&ledger, 0).next().is_none();
                self.earlier.unkept_refunds.insert(&(ledger.clone(), number), &pack(&share));
                if is_first {
                    self.review_refunds(&ledger);
                }
            }
        }
    }

    fn takes_refunds(&self, ledger: &str) -> bool {
        self.links.find(ledger).is_some_and(|link| link.flow == Flow::Open && self.is_ready(&link))
    }

    /// For a ledger that has been opened, disconnected or given a first refund to keep.
    pub(in crate::escrow) fn review_refunds(&mut self, ledger: &str) {
        if !self.has_old_ledger || self.earlier.unkept_at(ledger, 0).next().is_none() {
            return;
        }
        if self.connections.contains(ledger) {
            UNKEPT.raise_after(crate::PATIENCE, ledger)
        } else {
            UNKEPT.clear(ledger)
        }
        if self.takes_refunds(ledger) {
            Courier::spawn(self.this(), Task::SendRefunds(ledger.to_owned(), 0));
        }
    }

    /// Their numbers, and the ledger's answer.
    fn post_refunds(&self, ledger: &str, from: u64) -> (Vec<u64>, Promise<Option<Bytes>>) {
        let (secret, end, mut numbers, mut batch, mut legs) =
            (self.secret(), End::Refunded, Vec::new(), Bytes::new(), 0);
        for (number, row) in self.earlier.unkept_at(ledger, from) {
            let share: Share = unpack(&row);
            legs += share.moves.len();
            append(
                &mut batch,
                &Item::End { number, end, tag: secret.tag(number, end), share: Some(share), note: &[] },
            );
            numbers.push(number);
            if legs >= SLICE_ROWS {
                break;
            }
        }
        (numbers, self.links.get(ledger).door().exchange(ledger, batch))
    }
}

/// Sends a ledger some of its refunds. Returns where to go on from.
pub(in crate::escrow) async fn send_refunds(this: Ref<Escrow>, ledger: &str, from: u64) -> Option<u64> {
    let (numbers, answer) =
        this.read(|escrow| escrow.takes_refunds(ledger).then(|| escrow.post_refunds(ledger, from)))?;
    let answer = wire::read_answer(answer.await, numbers.len());
    let may_pass = |objection: &Objection| match objection {
        Objection::Refused(reason) => reason.code.is_passing(),
        other => *other == Objection::Lost,
    };
    let is_told = |place| {
        answer.as_ref().is_ok_and(|it| !it.objections.iter().any(|(its, it)| *its == place && may_pass(it)))
    };
    let told =
        Vec::from_iter((0..).zip(&numbers).filter(|(place, _)| is_told(*place)).map(|(_, number)| *number));
    let next = numbers.last().map_or(0, |last| last + 1);
    let has_more = this.update(|escrow| {
        told.iter()
            .for_each(|number| _ = escrow.earlier.unkept_refunds.remove(&(ledger.to_owned(), *number)));
        let has_more = escrow.earlier.unkept_at(ledger, 0).next().is_some();
        if !has_more {
            UNKEPT.clear(ledger);
        }
        has_more
    });
    if has_more && told.is_empty() {
        pause(u32::BITS).await;
    }
    has_more.then_some(next)
}
