//! The book that a restored ledger is given. It is read from the tries themselves. An index has only which ledgers there are
//! in each *span* of numbers, so few payments write to it, and a quiet ledger's book passes over most of a busy hub's tries.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::Booking;

use crate::{
    escrow::{
        Escrow, Outcome,
        attempt::{Event, Try},
        links::Link,
        round::InHand,
        tries::Near,
    },
    packing::pack,
    resync::{BOOK_PAGE_LEGS, Booked, Dated, PAGE_BYTES, PAGE_LEGS, TOO_OLD_LEDGER as TOO_OLD},
    wire::{End, Grounds, NO_SEAL, Share},
};

/// How many legs of any ledger's one crank looks at.
const SCANNED_LEGS: usize = 600;
/// A backup that has the hold of a try which was dropped sooner is at most so much younger than those that a prune leaves behind.
const LONG_OPEN: Duration = Duration::from_secs(10);
const MOST_SPANS: usize = 4;
/// The first span is in no index, and always read.
const SPAN_TRIES: u64 = 1024;

/// The settlement after which a book goes on, and the ledger's gap.
#[record]
#[derive(Clone, Copy)]
pub(in crate::escrow) struct Place {
    is_earlier: bool,
    pub after: u64,
    pub gap: u64,
}

impl Place {
    pub fn following(self, after: u64) -> Self {
        Self { after, ..self }
    }
}

pub(in crate::escrow) fn page(entries: &[Booked]) -> Option<Bytes> {
    (!entries.is_empty()).then(|| pack(&entries))
}

impl Try {
    pub(super) fn weight(&self) -> usize {
        crate::resync::weight(self.leg_count as usize, self.stored_bytes)
    }
}

/// What each ledger's book may have.
#[section]
#[derive(Default)]
pub(in crate::escrow) struct BookIndex {
    /// The ledgers that have a try in each span of numbers.
    #[map(name = "spans")]
    spans: Map<(u64, String), ()>,
    /// The latest try at each ledger that has been pruned.
    #[map(name = "forgotten")]
    pub forgotten: Map<String, u64>,
    /// When each try was dropped that had been open for long. Later ones may be pruned while backups still have its holds.
    #[map(name = "dropped_late")]
    dropped_late: Map<u64, Time>,
}

impl BookIndex {
    pub fn add(&mut self, ledger: &str, number: u64) {
        self.spans.insert(&(number / SPAN_TRIES, ledger.to_owned()), &());
    }

    /// For a try that has finished with no outcome, and whose row goes at once.
    #[cold]
    pub fn note_dropped(&mut self, number: u64, attempt: &Try) {
        if attempt.begun().elapsed() > LONG_OPEN {
            self.dropped_late.insert(&number, &now());
        }
    }

    /// Returns whether none was due.
    pub fn forget_dropped(&mut self, horizon: Time) -> bool {
        let old = self.dropped_late.iter().take_while(|(_, at)| *at <= horizon).take(crate::SLICE_ROWS);
        let old = Vec::from_iter(old.map(|(number, _)| number));
        self.dropped_late.set_many(old.iter().map(|number| (number, None::<Time>)));
        old.is_empty()
    }
}

impl Escrow {
    fn dated_page(&self, ledger: &str, entries: &[Booked]) -> Option<Bytes> {
        let lead = self.recovery.leads.get(ledger).unwrap_or(0);
        let is_beside = |ledger: &str| self.links.find(ledger).is_some_and(|link| !link.is_remote);
        let mut near = Near::default();
        let date = |entry: &Booked| match *entry {
            Booked::End { number, .. } | Booked::Try { number, end: Some(_), .. } => {
                let attempt =
                    self.tries.get(number, &mut near).filter(|it| it.end() == Some(End::Committed))?;
                let by_its_clock = |at: Time| Time(at.0.saturating_add_signed(lead));
                let applied = match attempt.part_at(ledger) {
                    Some(part) => attempt.applied_at(part),
                    // A witness had the fact just before the first line.
                    None => (0..attempt.applied.len())
                        .filter_map(|it| attempt.applied_at(it))
                        .min()
                        .map(by_its_clock),
                };
                let at = applied.or_else(|| attempt.decided_at().map(by_its_clock))?;
                // A ledger beside it has lost no line that the escrow kept, so that time is from a third party.
                let is_exact = applied.is_some() && attempt.part_at(ledger).is_some() && !is_beside(ledger);
                Some((number, Dated { at, beside: attempt.written_beside(is_beside), is_exact }))
            }
            _ => None,
        };
        let dates = crate::resync::Dates::from_iter(entries.iter().filter_map(date));
        let secret = self.secret();
        let explain = |entry: &Booked| match *entry {
            Booked::End { number, end: End::Refunded, .. }
            | Booked::Try { number, end: Some((End::Refunded, _)), .. } => {
                let attempt = self.tries.get(number, &mut near)?;
                // A try that has finished no longer knows its keeper, so a code that has been said goes to any ledger.
                let part = attempt.part_at(ledger).filter(|_| attempt.outcome() != Outcome::Refunded);
                let seal = attempt.seal_of_reason(number, part, &secret)?;
                (seal != NO_SEAL).then_some((number, Grounds::Escrows(seal)))
            }
            _ => None,
        };
        let reasons = crate::resync::Reasons::from_iter(entries.iter().filter_map(explain));
        (!entries.is_empty()).then(|| crate::resync::pack_page(entries, &dates, &reasons))
    }

    /// No later try has been sent there, unless it has been rebuilt since.
    pub(super) fn end_of_last_span(&self, ledger: &str) -> u64 {
        self.links.get(ledger).standing.span * SPAN_TRIES + (SPAN_TRIES - 1)
    }

    /// For tries of which the ledger may be hearing for the first time, in order.
    pub(in crate::escrow) fn index_sent(
        &mut self,
        ledger: &str,
        link: &Link,
        numbers: impl Iterator<Item = u64>,
    ) {
        let mut span = link.standing.span;
        for number in numbers {
            if std::mem::replace(&mut span, number / SPAN_TRIES) != span {
                self.books.add(ledger, number);
            }
        }
        if span > link.standing.span {
            let mut link = self.links.get(ledger);
            link.standing.span = span;
            self.links.keep(ledger, &link);
        }
    }

    /// A refund is being sent to a payer that may have no hold of it, and may have later tries.
    pub(in crate::escrow) fn note_late_refund(&mut self, ledger: &str, mut number: u64) {
        let mut link = self.links.get(ledger);
        let spans = &mut link.standing.late_refunds;
        while let Some((earlier, _)) = spans.pop_if(|(_, newest)| *newest >= number) {
            number = number.min(earlier);
        }
        spans.push((number, self.counts.admitted));
        if spans.len() > MOST_SPANS {
            spans[0].0 = spans.remove(0).0;
        }
        self.links.keep(ledger, &link);
    }

    /// Whether the ledger is being resynced, or has yet to get a whole book.
    pub(in crate::escrow) fn may_need_book(&self, ledger: &str) -> bool {
        let standing = self.links.get(ledger).standing;
        !standing.is_gone && (standing.has_session() || self.recovery.owed_books.contains(ledger))
    }

    /// For tries that have been removed, in order. A ledger that lacks one can no longer be given it.
    pub(in crate::escrow) fn note_forgotten(&mut self, gone: &[InHand]) {
        for neighbours in gone.chunk_by(|one, next| one.number / SPAN_TRIES == next.number / SPAN_TRIES) {
            let span = neighbours[0].number / SPAN_TRIES;
            let end = (span + 1).saturating_mul(SPAN_TRIES);
            if self.counts.admitted >= end && !self.tries.has_any(span * SPAN_TRIES..end) {
                let keys = self.books.spans.iter_from(&(span, String::new()));
                let keys = Vec::from_iter(keys.map_while(|(key, ())| (key.0 == span).then_some(key)));
                keys.iter().for_each(|key| _ = self.books.spans.remove(key));
            }
        }
        let mut lasts = BTreeMap::new();
        for InHand { number, attempt } in gone {
            let matters = |part: &usize| {
                matches!(attempt.booking(*part), Booking::Try { .. })
                    && (attempt.end() == Some(End::Committed) || attempt.terms.parts[*part].pays())
            };
            let ledgers = (0..attempt.parts().len()).filter(matters).map(|part| attempt.ledger(part));
            ledgers.chain(attempt.witness()).for_each(|ledger| _ = lasts.insert(ledger, *number));
        }
        for (ledger, last) in lasts {
            if self.books.forgotten.get(ledger) < Some(last) {
                self.books.forgotten.insert(ledger, &last);
            }
        }
    }

    /// The ends of the first of these tries that the ledger holds, and the last that it looked at. One that the escrow lacks was
    /// dropped, if the escrow `is_whole`. Or it may have been pruned, if the ledger `was_restored`.
    pub(super) fn ends_of(
        &self,
        ledger: &str,
        holds: &[u64],
        is_whole: bool,
        was_restored: bool,
    ) -> Result<(Vec<(u64, End)>, u64)> {
        ensure!(holds.len() <= PAGE_LEGS, "its list of holds is too long");
        let (mut ends, mut scanned, mut last, mut near) = (Vec::new(), 0, 0, Near::default());
        for &number in holds {
            let attempt = self.tries.get(number, &mut near);
            let may_be_pruned = || {
                self.books.forgotten.get(ledger) >= Some(number) && !self.books.dropped_late.contains(&number)
            };
            ensure!(attempt.is_some() || !was_restored || !may_be_pruned(), "{TOO_OLD}");
            (scanned, last) = (scanned + attempt.as_ref().map_or(0, Try::weight), number);
            let end = attempt.map_or(is_whole.then_some(End::Dropped), |attempt| attempt.end());
            ends.extend(end.map(|end| (number, end)));
            if scanned >= SCANNED_LEGS || is_spent() {
                break;
            }
        }
        Ok((ends, last))
    }

    pub(super) fn page_of_ends(
        &self,
        ledger: &str,
        holds: &[u64],
        is_whole: bool,
    ) -> Result<(Option<Bytes>, u64)> {
        let ((ends, last), secret) = (self.ends_of(ledger, holds, is_whole, true)?, self.secret());
        let book = |(number, end)| Booked::End { number, end, tag: secret.tag(number, end) };
        Ok((self.dated_page(ledger, &Vec::from_iter(ends.into_iter().map(book))), last))
    }

    pub(in crate::escrow) fn start_of_book(&self, ledger: &str, gap: u64, is_earlier: bool) -> Place {
        let late =
            self.links.get(ledger).standing.late_refunds.into_iter().find(|(_, newest)| *newest >= gap);
        Place {
            is_earlier,
            after: if is_earlier { 0 } else { late.map_or(gap, |(first, _)| gap.min(first - 1)) },
            gap,
        }
    }

    pub(super) fn page_of_book(
        &mut self,
        ledger: &str,
        place: Place,
        earlier_since: Option<Time>,
    ) -> Result<(Option<Bytes>, Option<Place>)> {
        let passed = if place.is_earlier { place.gap } else { place.gap.max(place.after) };
        ensure!(self.books.forgotten.get(ledger).is_none_or(|last| last <= passed), "{TOO_OLD}");
        if place.is_earlier {
            return self.page_of_earlier(ledger, place, earlier_since);
        }
        let (secret, mut entries, mut unread) = (self.secret(), Vec::new(), Vec::new());
        let (mut scanned, mut legs, mut bytes, mut next) = (0, 0, 0, None);
        let (mut tries, mut span) = (self.tries.from(place.after.saturating_add(1)), 0);
        while let Some((mut number, attempt)) = tries.next() {
            match attempt.part_at(ledger).map(|part| (part, attempt.booking(part))) {
                Some((part, Booking::Try { with_mark })) => {
                    let share = attempt.share(part, &attempt.outline(number, &secret));
                    (legs, bytes) = (legs + share.moves.len(), bytes + share.sealed.len());
                    let timeout_ms = (!attempt.has_when).then_some(attempt.terms.timeout_ms);
                    let end = attempt.end().map(|end| (end, secret.tag(number, end)));
                    entries.push(Booked::Try { number, share, timeout_ms, end });
                    if with_mark {
                        let (share, end) = (attempt.mark(), Some((End::Refunded, secret.mark(number))));
                        entries.push(Booked::Try { number: number + 1, share, timeout_ms, end });
                    }
                }
                Some((_, Booking::Unread)) => unread.push(number),
                Some((part, Booking::Keys)) => {
                    let share = attempt.share(part, &attempt.outline(number, &secret));
                    legs += share.moves.len();
                    entries.push(Booked::Keys(number, Share { sealed: Bytes::new(), ..share }));
                }
                None if let Some(entry) = attempt.booked_fact(number, ledger, &secret) => {
                    (legs, bytes) = (legs + 1, bytes + attempt.terms.packed().len());
                    entries.push(entry);
                }
                _ => {}
            }
            scanned += attempt.weight();
            if std::mem::replace(&mut span, number / SPAN_TRIES) != span
                && !self.books.spans.contains(&(span, ledger.to_owned()))
            {
                (number, scanned) = (span * SPAN_TRIES + (SPAN_TRIES - 1), scanned + SCANNED_LEGS / 20);
                tries = self.tries.from(number + 1);
            }
            if scanned >= SCANNED_LEGS || legs >= BOOK_PAGE_LEGS || bytes >= PAGE_BYTES || is_spent() {
                next = Some(place.following(number));
                break;
            }
        }
        drop(tries);
        self.revise_all(self.this(), self.take_up(unread), |it| _ = it.apply(Event::VoteVoided));
        Ok((self.dated_page(ledger, &entries), next))
    }
}
