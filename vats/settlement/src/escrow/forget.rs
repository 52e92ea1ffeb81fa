//! Pruning. An outcome's row goes once it has been exported. Its settlement goes once that has finished too, and is
//! [old enough](crate::retention). Of an ID with no date, the outcome is kept for ever.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Outcome, Status,
    book::{Found, Kept},
};
use crate::{
    Cursor, Pruned, SLICE_ROWS,
    id::Id,
    party::{Party, Role, strike_slice},
};

/// How much later a settlement that has yet to finish is looked at again.
const RESPITE: Duration = Duration::from_secs(1);

impl Escrow {
    pub(super) fn prune_outcomes(&mut self, through: &Cursor) -> Result<Pruned> {
        ensure!(
            !through.is_filtered(),
            "this cursor's filter may have left outcomes out; export them with no filter, and give that cursor"
        );
        let (pruned, wanted) =
            (self.outcomes.feed.pruned(), self.outcomes.feed.start(&self.outcomes.rows, Some(through))?);
        if let Some(answer) = self.party().read(|party| party.put_off_pruning(pruned, wanted))? {
            return Ok(answer);
        }
        let pruned = self.outcomes.feed.prune(&mut self.outcomes.rows, through, |_, (number, decided)| {
            self.outcomes.exported.insert(&(decided.0, number), &());
            Ok(())
        })?;
        let (is_forgotten, horizon) = (self.forget_slice(), self.retention.horizon(&mut self.clocks));
        Ok(Pruned { done: strike_slice(self, horizon)? && is_forgotten && pruned.done, ..pruned })
    }

    /// Returns whether no more is due.
    fn forget_slice(&mut self) -> bool {
        if !self.party().read(Party::is_whole) || self.is_logging_inside() {
            return true;
        }
        let (horizon, mut room) = (self.retention.horizon(&mut self.clocks), 4 * SLICE_ROWS);
        let due = self.outcomes.exported.iter().map_while(|(key, ())| (key.0 <= horizon).then_some(key));
        for key @ (_, number) in Vec::from_iter(due.take(2 * SLICE_ROWS + 1)) {
            if room == 0 {
                return false;
            }
            self.outcomes.exported.remove(&key);
            let kept = self.look_up(number).expect("a settlement is kept until now");
            room = room.saturating_sub(crate::resync::weight(kept.legs.len(), kept.bytes).max(2));
            if kept.is_finished && !self.may_be_booked(number) {
                self.delete(kept, horizon);
            } else {
                self.outcomes.exported.insert(&(horizon + RESPITE, number), &());
            }
        }
        self.files.forget_one(horizon)
    }

    fn delete(
        &mut self,
        Kept { number, status: Status { id, outcome, applied, payer, .. }, .. }: Kept,
        horizon: Time,
    ) {
        match self.tries.remove(number) {
            Some(attempt) => self.note_forgotten(number, &attempt),
            None => self.forget_record(number),
        }
        let id = Id::of(&id);
        if self.retention.forget(&id, horizon) {
            self.numbers.remove(&id.key_of(payer.as_ref(), self.counts.salt));
        } else if (outcome, applied) != Found::USUAL {
            self.outcomes.unusual.insert(&number, &(outcome == Outcome::Committed, applied));
        }
    }
}
