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

/// How much later a settlement that has yet to finish is looked at again.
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
    /// Whether each ledger may need a book.
    books: BTreeMap<String, bool>,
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
        let due = self.outcomes.exported.iter().map_while(|(key, ())| (key.0 <= horizon).then_some(key));
        for key @ (_, number) in Vec::from_iter(due.take(SLICE_LEGS / (2 * APART_WEIGHT))) {
            if slice.load < SLICE_LEGS {
                self.outcomes.exported.remove(&key);
                self.consider(number, horizon, &mut slice);
            }
        }
        let mut last = None;
        while slice.load < SLICE_LEGS
            && let Some((key, run)) = self.outcomes.exported_runs.iter_after(last.as_ref()).next()
            && key.0 <= horizon
        {
            self.outcomes.exported_runs.remove(last.insert(key));
            let numbers = unpack_numbers(&run);
            vatkeep_sdk::declare_items(numbers.len());
            for number in numbers {
                match slice.load < 2 * SLICE_LEGS {
                    true => self.consider(number, horizon, &mut slice),
                    false => self.outcomes.exported.insert(&(key.0, number), &()),
                }
            }
        }
        self.delete(&mut slice.gone, horizon);
        let is_due = |(key, ()): ((Time, u64), ())| key.0 <= horizon;
        slice.load < SLICE_LEGS
            && !self.outcomes.exported.iter().next().is_some_and(is_due)
            && self.files.forget_one(horizon)
    }

    /// Adds a settlement that is due to the slice, or has it looked at again.
    fn consider(&mut self, number: u64, horizon: Time, slice: &mut Slice) {
        let Slice { gone, near, load, books } = slice;
        let count = gone.len();
        let may_go = if self.tries.read(number, near, gone) {
            let attempt = &gone[count].attempt;
            let own = weight(attempt.leg_count as usize, attempt.stored_bytes).max(2);
            *load += if attempt.home == Home::Apart { APART_WEIGHT * own } else { own };
            let ledgers = (0..attempt.parts().len()).map(|part| attempt.ledger(part));
            let may_need_book = |ledger: &str| match books.get(ledger) {
                Some(known) => *known,
                None => *books.entry(ledger.to_owned()).or_insert(self.may_need_book(ledger)),
            };
            attempt.is_finished() && !ledgers.chain(attempt.witness()).any(may_need_book)
        } else {
            let Kept { status: Status { id, outcome, applied, payer, .. }, legs, bytes, is_finished, .. } =
                self.look_up(number).expect("a settlement is kept until now");
            *load += APART_WEIGHT * weight(legs.len(), bytes).max(2);
            if is_finished {
                self.forget_record(number);
                self.forget_id(number, (&Id::of(&id), payer), (outcome, applied), horizon);
            }
            is_finished
        };
        if !may_go {
            gone.truncate(count);
            self.outcomes.exported.insert(&(horizon + RESPITE, number), &());
        }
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
