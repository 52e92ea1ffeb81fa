//! A deal that version 0.6 began with a ledger beside the escrow. No number is free for its mark, so the
//! directory is given its terms once it is funded. A restored escrow knows from that that the lost holds had been made.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::Duties;

use crate::{
    escrow::{
        Act, Courier, Escrow, Outcome, Task,
        attempt::{Life, Try},
        gather::Load,
    },
    party::{Party, Role, pause, recorded},
};

impl Escrow {
    /// Version 0.6 gave a try neither a witness nor a keeper. Its deals stay unmarked.
    #[cold]
    pub(in crate::escrow) fn with_duties(&self, attempt: Try) -> Try {
        if attempt.end().is_some() || attempt.parts().iter().any(|it| it.duties.keeps_refund) {
            return attempt;
        }
        let terms = self.located(attempt.terms.clone());
        let head = terms.head(attempt.begun());
        let fresh = Try::new(attempt.id.clone(), terms, head);
        let (terms, mut head, mut parts) = attempt.life.into_stored();
        for (it, first) in parts.iter_mut().zip(fresh.parts()) {
            it.duties = Duties { keeps_mark: false, may_disagree: false, ..first.duties };
        }
        if fresh.is_inside() && self.party().read(Party::is_enrolled) {
            head.witnessed.get_or_insert_default();
        }
        Try { life: Life::resume(terms, head, parts), ..attempt }
    }

    fn log_funded(&self, number: u64, attempt: &Try) {
        self.log(&Act::Funded(number, attempt.for_log()));
    }

    /// After an upgrade.
    pub(in crate::escrow) fn log_funded_slice(&mut self, from: u64) {
        let mut load = Load::default();
        let rest = self
            .open
            .from(from)
            .take_while(|number| *number <= self.witnesses.last_of_0_6())
            .find(|number| !load.add(self, *number));
        for it in load.round.iter().filter(|it| it.attempt.has_when && it.attempt.end().is_none()) {
            if it.attempt.terms.parts.iter().any(|part| !self.links.get(&part.ledger).is_remote) {
                self.earlier.unmarked.insert(&it.number, &it.attempt.is_funded());
                match it.attempt.is_funded() {
                    true => self.log_funded(it.number, &it.attempt),
                    false => Courier::spawn(self.this(), Task::SayFunded(it.number, 0)),
                }
            }
        }
        // These have no outcome yet, by which they could be found.
        for it in load.round.iter().filter(|it| self.is_sure() && it.attempt.outcome() == Outcome::Pending) {
            self.log_if_ended_inside(it.number, &it.attempt, now());
        }
        rest.into_iter().for_each(|from| Courier::spawn(self.this(), Task::LogFunded(from)));
    }
}

/// It looks again and again, since a call on the code of version 0.6 may hear the last vote. Unless it is done, it returns the
/// history in which it has logged the deal.
pub(in crate::escrow) async fn say_funded(this: Ref<Escrow>, number: u64, logged_in: u64) -> Option<u64> {
    pause(4).await;
    let logged_in = this.read(|escrow| {
        let attempt = escrow.attempt(number).filter(|it| it.end().is_none())?;
        if logged_in == incarnation() || !attempt.is_funded() || !escrow.is_sure() {
            return Some(logged_in);
        }
        escrow.log_funded(number, &attempt);
        Some(incarnation())
    })?;
    if logged_in == incarnation() && recorded(this).await.is_ok_and(|()| logged_in == incarnation()) {
        this.update(|escrow| escrow.earlier.unmarked.insert(&number, &true));
        return None;
    }
    Some(logged_in)
}
