//! Finding a settlement, whichever version took it.
//!
//! Tries are numbered as they come, and kept in that order. Only the way from an ID to its number is under a random key.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, Outcome, Posting, Status, attempt::Try, migrate::EARLIER, tries::Near};
use crate::{Cause, Cursor, Page, Side, id::Id, resync::weight};

/// A page of settlements ends once they have this many legs, so that reading it fits in a crank.
const PAGE_LEGS: usize = 25_000;

/// What clients and back offices are shown of a settlement.
pub(super) struct Kept {
    pub number: u64,
    pub status: Status,
    /// Unless that was to version 0.3.
    pub submitted: Option<Time>,
    pub legs: Vec<Posting>,
    /// The fingerprint of its condition.
    pub when: Option<u64>,
    pub settled_by: Option<String>,
    pub reference: Option<String>,
    pub is_finished: bool,
    /// It began in version 0.6 or later.
    pub is_try: bool,
    /// Of a try's row, which has its memos until they are sent.
    pub bytes: usize,
}

/// For comparing legs in any order.
pub(super) fn sorted(legs: Vec<Posting>) -> Vec<(i64, u64, Label)> {
    let mut legs = Vec::from_iter(legs.into_iter().map(|leg| (leg.amount, leg.account, leg.ledger)));
    legs.sort_unstable();
    legs
}

/// What is left of an ID that has been used.
pub(super) enum Found {
    Kept(Kept),
    Pruned(Status),
}

impl Found {
    /// The outcome of a pruned settlement, and whether it was applied, unless the escrow has noted otherwise.
    pub const USUAL: (Outcome, bool) = (Outcome::Committed, true);

    pub fn status(self) -> Status {
        let (Self::Kept(Kept { status, .. }) | Self::Pruned(status)) = self;
        status
    }
}

impl Escrow {
    fn show_try(&self, number: u64, attempt: &Try) -> Kept {
        let mut status = attempt.status();
        let is_sound = |ledger: &str| self.is_ready(&self.links.get(ledger));
        status.funded = status.funded
            && self.recovery.may_decide(number)
            && self.earlier.unmarked.get(&number) != Some(false)
            && attempt.terms.parts.iter().all(|it| is_sound(&it.ledger));
        Kept {
            number,
            status,
            submitted: Some(attempt.terms.submitted),
            legs: attempt.postings(),
            when: attempt.when,
            settled_by: attempt.owner().map(|owner| owner.escrow.clone()),
            is_finished: attempt.is_finished(),
            is_try: true,
            bytes: attempt.stored_bytes,
            reference: attempt.terms.reference.clone(),
        }
    }

    pub(super) fn look_up(&self, number: u64) -> Option<Kept> {
        self.look_up_near(number, &mut Near::default())
    }

    pub(super) fn look_up_near(&self, number: u64, near: &mut Near) -> Option<Kept> {
        let mut found = Vec::with_capacity(1);
        self.tries.read(number, near, &mut found);
        let attempt = found.first().map(|it| self.show_try(number, &it.attempt));
        attempt.or_else(|| self.earlier.numbered(number).map(|record| self.show_record(number, record)))
    }

    pub(super) fn find(&self, id: &str) -> Option<Found> {
        self.find_by(id, &Id::of(id), None)
    }

    pub(super) fn find_by(&self, text: &str, id: &Id, payer: Option<&Side>) -> Option<Found> {
        if payer.is_none()
            && let Some(record) = self.earlier.by_id(text)
        {
            return Some(Found::Kept(self.show_record(EARLIER, record)));
        }
        let number = self.numbers.get(&id.key_of(payer, self.counts.salt))?;
        if let Some(kept) = self.look_up(number) {
            return Some(Found::Kept(kept));
        }
        let (outcome, applied) =
            self.outcomes.unusual.get(&number).map_or(Found::USUAL, |(committed, applied)| {
                (if committed { Outcome::Committed } else { Outcome::Refunded }, applied)
            });
        Some(Found::Pruned(Status {
            payer: payer.cloned(),
            ..Status::pruned(text.to_owned(), outcome, applied)
        }))
    }

    /// Whether it only repeats one that may have been listed here, and forgotten. Any ID but a payer's own is refused for that.
    pub(super) fn repeats_forgotten(&self, attempt: &Try) -> bool {
        attempt.id_per_payer
            && self.retention.may_have_forgotten(attempt.id.date().or_else(|| attempt.id.date_as_request()))
            && (attempt.owner().is_some()
                || attempt.reason().is_some_and(|it| it.code == Cause::RefundedBefore))
    }

    /// The other try here that has its ID and its first payer, and differs in `id_per_payer`.
    #[cold]
    pub(super) fn twin_of(&self, number: u64, attempt: &Try) -> Option<Kept> {
        let Some((_, account, Label::Connected(ledger))) = sorted(attempt.postings()).into_iter().next()
        else {
            return None;
        };
        let payer = (!attempt.id_per_payer).then_some(Side { ledger, account });
        let twin = self.numbers.get(&attempt.id.key_of(payer.as_ref(), self.counts.salt));
        self.look_up(twin.filter(|twin| *twin != number)?)
    }

    /// Whether it only repeats such a one, which has the same outcome.
    pub(super) fn has_twin(&self, number: u64, attempt: &Try, outcome: Outcome) -> bool {
        self.twin_of(number, attempt).is_some_and(|twin| {
            twin.status.outcome == outcome && sorted(twin.legs) == sorted(attempt.postings())
        })
    }

    pub(super) fn list_settlements(
        &self,
        after: Option<Cursor>,
        limit: Option<usize>,
    ) -> Page<Status, Cursor> {
        let mut through = self.counts.admitted;
        let (earlier, numbered) = match after {
            Some(Cursor::Number(number)) => (None, number),
            Some(Cursor::Text(text)) if let Some((number, last)) = read_span(&text) => {
                through = last;
                (None, number)
            }
            Some(Cursor::Text(id)) => (Some(self.earlier.settlements.iter_after(Some(&id))), EARLIER),
            None => (Some(self.earlier.settlements.iter()), EARLIER),
        };
        let earlier = earlier.into_iter().flatten().map(|(id, record)| {
            let is_listed_later = self.numbers.contains(&self.key(&id));
            (
                Cursor::Text(id.clone()),
                (!is_listed_later).then(|| self.show_record(EARLIER, record.under(&id))),
            )
        });
        let mut progress = self.earlier.progress();
        let mut records = self.earlier.records.iter_after(Some(&numbered)).peekable();
        let mut tries = self.tries.from(numbered.saturating_add(1)).peekable();
        let numbered = std::iter::from_fn(|| {
            let record = records.next_if(|(number, _)| tries.peek().is_none_or(|(next, _)| number < next));
            let record = record
                .map(|(number, record)| self.show_record(number, record.with_progress(progress(number))));
            record.or_else(|| tries.next().map(|(number, attempt)| self.show_try(number, &attempt)))
        });
        let numbered = numbered
            .take_while(|kept| kept.number <= through)
            .map(|kept| (Cursor::Text(format!("{}{THROUGH}{through}", kept.number)), Some(kept)));
        page_of(earlier.chain(numbered), limit)
    }

    pub(super) fn list_unfinished(
        &self,
        after: Option<u64>,
        limit: Option<usize>,
        through: Option<u64>,
    ) -> Page<Status, u64> {
        let (open, mut near) = (self.open.between(after, through), Near::default());
        // Run on another thread, a page would stop a busy escrow for far longer than it takes.
        let open = open.inspect(|_| vatkeep_sdk::declare_items(1));
        page_of(open.map(|number| (number, self.look_up_near(number, &mut near))), limit)
    }
}

/// A cursor of `settlements` has the last try that it has passed, this, and the last try when its listing began.
const THROUGH: &str = "~through~";

fn read_span(cursor: &str) -> Option<(u64, u64)> {
    let (after, through) = cursor.split_once(THROUGH)?;
    after.parse().ok().zip(through.parse().ok())
}

fn page_of<C>(rows: impl Iterator<Item = (C, Option<Kept>)>, limit: Option<usize>) -> Page<Status, C> {
    let mut legs = 0;
    let has_room = |row: &Option<Kept>| {
        legs += row.as_ref().map_or(0, |kept| weight(kept.legs.len(), kept.bytes));
        legs < PAGE_LEGS
    };
    Page::within(rows, limit, has_room, |_, row| row.map(|kept| kept.status))
}
