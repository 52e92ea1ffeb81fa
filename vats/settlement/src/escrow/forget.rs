//! Pruning. An outcome's row goes once it has been exported. Its settlement goes once that has finished too, and is
//! [old enough](crate::retention). Of an ID with no date, the outcome is kept for ever.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Outcome, Status,
    book::{Found, Kept},
    listing::unpack_numbers,
    round::{InHand, Round},
    tries::{Home, Near},
};
use crate::{
    Cursor, Pruned, SLICE_ROWS, Side,
    id::Id,
    party::{Party, Role, strike_slice},
    resync::weight,
};

/// How much later a settlement from before version 0.6 is looked at again, if it has yet to finish. A try is [spared](super::spared).
const RESPITE: Duration = Duration::from_secs(1);
/// So many legs are forgotten in a crank. One that has a row of its own counts for more.
const SLICE_LEGS: usize = 16 * SLICE_ROWS;
const APART_WEIGHT: usize = 4;

/// What one crank forgets.
#[derive(Default)]
struct Slice {
    gone: Round,
    near: Near,
    load: usize,
    is_spent: bool,
    /// Whether each ledger may need a book.
    books: BTreeMap<String, bool>,
}

impl Slice {
    /// It has room for at least one.
    fn has_room(&mut self, legs: usize) -> bool {
        self.is_spent = self.is_spent || self.load > 0 && is_spent();
        self.load < legs && !self.is_spent
    }
}

impl Escrow {
    pub(super) fn prune_outcomes(&mut self, through: &Cursor) -> Result<Pruned> {
        ensure!(
            !through.is_filtered(),
            "this cursor's filter may have left outcomes out; export them with no filter, and give that cursor"
        );
        let (pruned, wanted) =
            (self.outcomes.feed.pruned(), self.outcomes.feed.start(&self.outcomes, Some(through))?);
        if let Some(answer) = self.party().read(|party| party.put_off_pruning(pruned, wanted))? {
            return Ok(answer);
        }
        let pruned = self.outcomes.export(wanted);
        let (is_forgotten, horizon) = (self.forget_slice(), self.retention.horizon(&mut self.clocks));
        Ok(Pruned { done: strike_slice(self, horizon)? && is_forgotten && pruned.done, ..pruned })
    }

    /// Returns whether no more is due.
    fn forget_slice(&mut self) -> bool {
        if !self.party().read(Party::is_whole) || self.is_logging_inside() {
            return true;
        }
        let (horizon, mut slice) = (self.retention.horizon(&mut self.clocks), Slice::default());
        let mut last = None;
        while slice.has_room(SLICE_LEGS)
            && let Some((key, ())) = self.outcomes.exported.iter_after(last.as_ref()).next()
            && key.0 <= horizon
        {
            self.outcomes.exported.remove(last.insert(key));
            self.consider(key.1, horizon, &mut slice);
        }
        while slice.has_room(SLICE_LEGS)
            && let Some(key) = self.spared.next_for_books(|ledger| !self.may_need_book(ledger))
        {
            self.spared.for_books.remove(&key);
            self.consider(key.1, horizon, &mut slice);
        }
        let mut last = None;
        while slice.has_room(SLICE_LEGS)
            && let Some((key, run)) = self.outcomes.exported_runs.iter_after(last.as_ref()).next()
            && key.0 <= horizon
        {
            self.outcomes.exported_runs.remove(last.insert(key));
            let numbers = unpack_numbers(&run);
            vatkeep_sdk::declare_items(numbers.len());
            for number in numbers {
                match slice.has_room(2 * SLICE_LEGS) {
                    true => self.consider(number, horizon, &mut slice),
                    false => self.outcomes.exported.insert(&(key.0, number), &()),
                }
            }
        }
        let is_done = slice.has_room(SLICE_LEGS);
        self.delete(&mut slice.gone, horizon);
        is_done && self.files.forget_one(horizon) && self.books.forget_dropped(horizon)
    }

    /// Adds a settlement that is due to the slice, or has it looked at again.
    fn consider(&mut self, number: u64, horizon: Time, slice: &mut Slice) {
        let Slice { gone, near, load, books, .. } = slice;
        let count = gone.len();
        if !self.tries.read(number, near, gone) {
            *load += self.consider_record(number, horizon);
            return;
        }
        let attempt = &gone[count].attempt;
        let own = weight(attempt.leg_count as usize, attempt.stored_bytes).max(2);
        *load += if attempt.home == Home::Apart { APART_WEIGHT * own } else { own };
        let ledgers = (0..attempt.parts().len()).map(|part| attempt.ledger(part));
        let may_need_book = |ledger: &&str| match books.get(*ledger) {
            Some(known) => *known,
            None => *books.entry(ledger.to_string()).or_insert(self.may_need_book(ledger)),
        };
        if !attempt.is_finished() {
            self.spared.await_finish(number);
        } else if let Some(ledger) = ledgers.chain(attempt.witness()).find(may_need_book) {
            self.spared.for_books.insert(&(ledger.to_owned(), number), &());
        } else {
            return;
        }
        gone.truncate(count);
    }

    /// The same for one from before version 0.6. Returns its weight.
    fn consider_record(&mut self, number: u64, horizon: Time) -> usize {
        let Kept { status: Status { id, outcome, applied, payer, .. }, legs, bytes, is_finished, .. } =
            self.look_up(number).expect("a settlement is kept until now");
        if is_finished {
            self.forget_record(number);
            self.forget_id(number, (&Id::of(&id), payer), (outcome, applied), horizon);
        } else {
            self.outcomes.exported.insert(&(horizon + RESPITE, number), &());
        }
        APART_WEIGHT * weight(legs.len(), bytes).max(2)
    }

    fn delete(&mut self, gone: &mut Round, horizon: Time) {
        if !gone.is_sorted_by_key(|it| it.number) {
            gone.sort_by_cached_key(|it| it.number);
        }
        self.tries.forget(gone);
        self.note_forgotten(gone);
        for InHand { number, attempt } in gone {
            self.forget_id(*number, (&attempt.id, attempt.payer()), (attempt.outcome(), true), horizon);
        }
    }

    fn forget_id(
        &mut self,
        number: u64,
        (id, payer): (&Id, Option<Side>),
        end: (Outcome, bool),
        horizon: Time,
    ) {
        // An ID that is its payer's own is judged by that ledger.
        let date = id.date().or_else(|| id.date_as_request().filter(|_| payer.is_some()));
        if self.retention.forget(date, horizon) {
            self.numbers.set_many([(id.key_of(payer.as_ref(), self.counts.salt), None::<u64>)]);
        } else if end != Found::USUAL {
            self.outcomes.unusual.insert(&number, &(end.0 == Outcome::Committed, end.1));
        }
    }
}
