//! A deal that version 0.6 began with a ledger beside the escrow. No number is free for its mark, so the
//! directory is given its terms once it is funded. A restored escrow knows from that that the lost holds had been made.

use vatkeep_sdk::prelude::*;

use super::{Act, Courier, Escrow, Task, attempt::Try, gather::Load};
use crate::party::{Role, pause, recorded};

impl Escrow {
    fn log_funded(&self, number: u64, attempt: &Try) {
        self.log(&Act::Funded(number, attempt.for_log()));
    }

    /// After an upgrade.
    pub(super) fn log_funded_slice(&mut self, from: u64) {
        let mut load = Load::default();
        let rest = self
            .open_tries(from)
            .take_while(|number| *number <= self.witnesses.last_of_0_6)
            .find(|number| !load.add(self.in_hand(*number)));
        for it in load.round.iter().filter(|it| it.attempt.has_when && it.attempt.end().is_none()) {
            if it.attempt.terms.parts.iter().any(|part| !self.link(&part.ledger).is_remote) {
                self.unmarked.insert(&it.number, &it.attempt.is_funded());
                match it.attempt.is_funded() {
                    true => self.log_funded(it.number, &it.attempt),
                    false => Courier::spawn(self.this(), Task::SayFunded(it.number, 0)),
                }
            }
        }
        rest.into_iter().for_each(|from| Courier::spawn(self.this(), Task::LogFunded(from)));
    }
}

/// It looks again and again, since a call on the code of version 0.6 may hear the last vote. Unless it is done, it returns the
/// history in which it has logged the deal.
pub(super) async fn say_funded(this: Ref<Escrow>, number: u64, logged_in: u64) -> Option<u64> {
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
        this.update(|escrow| escrow.unmarked.insert(&number, &true));
        return None;
    }
    Some(logged_in)
}
