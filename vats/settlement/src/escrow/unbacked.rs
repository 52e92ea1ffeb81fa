//! Holds that no payer has backed.
//!
//! A try's reserves all leave at once, so while a payer's ledger is silent, the others hold room for money that may not exist.
//! That harms no one until another try is refused for room. Then such tries are dropped, and their clients may repeat them.

use vatkeep_sdk::prelude::*;

use super::{
    Courier, Escrow, Task,
    attempt::{Stage, Try},
    gather::Load,
};
use crate::{Cause, cause::Reason, wire::End};

/// How long a payer's ledger may take to vote, and the least time between two sweeps.
const GRACE: Duration = Duration::from_secs(5);

impl Try {
    /// The paying ledger that has yet to vote, if the try has long had a hold at `crowded`.
    fn silent_payer(&self, crowded: &str) -> Option<&str> {
        let at = |stage: Stage| {
            self.terms
                .parts
                .iter()
                .zip(&self.progress)
                .filter(move |(_, it)| it.stage == stage)
                .map(|(part, _)| part)
        };
        let is_waiting = self.end.is_none() && Moment::now() > self.begun + GRACE;
        (is_waiting && at(Stage::Held).any(|part| part.ledger == crowded))
            .then(|| at(Stage::Asked).find(|part| part.pays()).map(|part| part.ledger.as_str()))?
    }
}

impl Escrow {
    #[cold]
    pub(super) fn begin_sweep(&mut self, this: Ref<Self>, crowded: &str) {
        if self.sweeps.get(crowded).is_none_or(|next| Moment::now() >= next) {
            self.sweeps.insert(crowded, &(Moment::now() + GRACE));
            Courier::spawn(this, Task::Sweep(crowded.to_owned(), 0));
        }
    }

    pub(super) fn sweep(&mut self, this: Ref<Self>, crowded: &str, from: u64) {
        let mut load = Load::default();
        if let Some(rest) = self.open_tries(from).find(|number| !load.add(self.in_hand(*number))) {
            Courier::spawn(this, Task::Sweep(crowded.to_owned(), rest));
        }
        for it in load.round {
            if let Some(payer) = it.attempt.silent_payer(crowded).filter(|_| self.may_decide(it.number)) {
                let why = format!("`{payer}` had not answered, and others needed the room at `{crowded}`");
                self.revise(this, it.number, |attempt| {
                    attempt.abort(End::Dropped, Reason::new(Cause::LedgerUnavailable, why))
                });
            }
        }
    }
}
