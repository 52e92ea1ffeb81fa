//! Holds that no payer has backed.
//!
//! A try's reserves all leave at once, so while a payer's ledger is silent, the others hold room for money that may not exist.
//! That harms no one until another try is refused for room. Then such tries are dropped, and their clients may repeat them.

use vatkeep_sdk::prelude::*;

use super::{Courier, Escrow, Task, attempt::Event, gather::Load, round::InHand};
use crate::{Cause, cause::Reason};

/// How long a payer's ledger may take to vote, and the least time between two sweeps.
const GRACE: Duration = Duration::from_secs(5);

impl Escrow {
    #[cold]
    pub(super) fn begin_sweep(&mut self, this: Ref<Self>, crowded: &str) {
        if self.links.begin_sweep(crowded, GRACE) {
            Courier::spawn(this, Task::Sweep(crowded.to_owned(), 0));
        }
    }

    pub(super) fn sweep(&mut self, this: Ref<Self>, crowded: &str, from: u64) {
        let mut load = Load::default();
        if let Some(rest) = self.open.from(from).find(|number| !load.add(self, *number)) {
            Courier::spawn(this, Task::Sweep(crowded.to_owned(), rest));
        }
        for InHand { number, attempt } in load.round {
            let payer = attempt.silent_payer(|part| attempt.ledger(part) == crowded);
            let has_waited = Moment::now() > attempt.begun() + GRACE;
            if let Some(payer) = payer.filter(|_| has_waited && self.recovery.may_decide(number)) {
                let payer = attempt.ledger(payer);
                let why = format!("`{payer}` had not answered, and others needed the room at `{crowded}`");
                let reason = Reason::new(Cause::LedgerUnavailable, why);
                self.revise(this, number, |attempt| attempt.apply(Event::Drop(reason.into())));
            }
        }
    }
}
