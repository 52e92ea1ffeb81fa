//! Freeing a deal's holds beside the escrow. Their money may be spent at once, so another kernel must have the
//! end first, or a restore would bring the deal back. If none of the deal's own ledgers answers, the directory is given it.

use std::time::Duration;

use vatkeep_sdk::prelude::*;

use super::{Act, Courier, Escrow, Task, attempt::Event, round::Round};
use crate::party::{Party, Role, recorded};

/// How long the deal's own ledgers have. The log gets no end that they confirm in time.
const GRACE: Duration = Duration::from_millis(500);

#[record(compact)]
#[derive(Clone)]
pub(super) struct Release {
    numbers: Vec<u64>,
    /// The history in which the log was given their ends.
    logged_in: u64,
}

impl Release {
    /// Returns what is left to do.
    pub async fn step(self, this: Ref<Escrow>) -> Option<Self> {
        sleep(GRACE).await;
        let logged_in = this.read(|escrow| {
            let ends = Vec::from_iter(
                self.waiting(escrow).iter().filter_map(|it| Some((it.number, it.attempt.end()?))),
            );
            ends.first()?;
            if self.logged_in != incarnation() {
                escrow.log(&Act::Ended(ends));
            }
            Some(incarnation())
        })?;
        if recorded(this).await.is_err() || logged_in != incarnation() {
            return Some(Self { logged_in, ..self });
        }
        this.update(|escrow| {
            let mut round = self.waiting(escrow);
            round.iter_mut().for_each(|it| _ = it.attempt.apply(Event::Released));
            escrow.gather(this, &round);
            escrow.put_down(&mut round);
        });
        None
    }

    fn waiting(&self, escrow: &Escrow) -> Round {
        let mut round = escrow.take_up(self.numbers.clone());
        round.retain(|it| it.attempt.awaits_release());
        round
    }
}

impl Escrow {
    /// For the deals that have ended in this crank.
    pub(super) fn begin_release(&mut self, round: &mut Round) {
        let mut numbers = Vec::new();
        for it in round.iter_mut().filter(|it| it.attempt.awaits_release() && it.attempt.has_just_ended()) {
            if self.party().read(Party::is_enrolled) {
                numbers.push(it.number);
            } else {
                it.attempt.apply(Event::Released);
                self.queue.push(self.this(), it.number);
            }
        }
        if !numbers.is_empty() {
            Courier::spawn(self.this(), Task::Release(Release { numbers, logged_in: 0 }));
        }
    }
}
