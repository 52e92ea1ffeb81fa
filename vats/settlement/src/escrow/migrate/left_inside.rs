//! What version 0.6 ended within the escrow's kernel, and so gave no [witness](crate::escrow::witnessed).
//!
//! An upgrade puts the latest of those in the log. The log is never pruned, so it gets only what a backup that is young enough
//! to recover may lack. It also names the last that it leaves out, and a store from before that waits for its operator.

use crate::{
    SLICE_ROWS,
    escrow::{Act, Courier, Escrow, Task, attempt::Try},
    party::{Party, Role},
    resync::weight,
    wire::End,
};

const MOST_LOGGED: u32 = 100_000;
/// The row of `has_witnesses` which says that an upgrade has begun this.
pub(in crate::escrow) const SOUGHT: u8 = 1;

impl Escrow {
    /// After an upgrade. Version 0.7 named the last such outcome, and logged none.
    pub(in crate::escrow) fn begin_seeking_inside(&mut self) {
        if self.witnesses.upgrades.contains(&SOUGHT) {
            return;
        }
        self.witnesses.upgrades.insert(&SOUGHT, &());
        let (upgraded, horizon) =
            (self.party().read(Party::upgraded), self.retention.horizon(&mut self.clocks));
        if self.witnesses.last_of_0_6() > 0 && upgraded >= Some(horizon) {
            Courier::spawn(self.this(), Task::LogInside(self.outcomes.feed.last(), 0));
        }
    }

    /// Goes back from the outcome `last`, having `logged` so many.
    pub(in crate::escrow) fn seek_inside_slice(&mut self, mut last: u64, mut logged: u32) {
        let (horizon, mut load) = (self.retention.horizon(&mut self.clocks), 0);
        while last > self.outcomes.feed.pruned() {
            if load >= SLICE_ROWS {
                return Courier::spawn(self.this(), Task::LogInside(last, logged));
            }
            let row =
                self.outcomes.rows.get(&last).filter(|(number, _)| *number <= self.witnesses.last_of_0_6());
            let found = row.and_then(|(number, stamp)| Some((number, stamp.0, self.attempt(number)?)));
            load += found.as_ref().map_or(1, |(_, _, it)| weight(it.leg_count as usize, it.row().len()));
            if let Some((number, at, attempt)) = found.filter(|(_, _, it)| self.has_ended_inside(it)) {
                // A restored store may lack later ones, so it must not say that the log has them all.
                if at < horizon || logged == MOST_LOGGED || !self.is_sure() {
                    return self.note_left_out(last, logged);
                }
                if logged == 0 {
                    self.log(&Act::LastInside(last));
                }
                self.log(&Act::Facts(at, vec![(number, attempt.end(), attempt.for_log())]));
                logged += 1;
            }
            last -= 1;
        }
        // An outcome that has been pruned may have been inside, if any ledger is here.
        let has_ledger_here = self.links.after(None).any(|(_, link)| !link.is_remote);
        self.note_left_out(if has_ledger_here { last } else { 0 }, logged);
    }

    fn has_ended_inside(&self, attempt: &Try) -> bool {
        attempt.end() != Some(End::Dropped)
            && self.located(attempt.terms.clone()).parts.iter().all(|it| it.is_beside)
    }

    fn note_left_out(&self, last: u64, logged: u32) {
        if logged > 0 && self.is_sure() {
            self.log(&Act::InsideLogged(last));
        } else if last > 0 {
            self.log(&Act::LastInside(last));
        }
    }
}
