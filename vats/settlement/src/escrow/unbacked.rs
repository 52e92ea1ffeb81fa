//! Holds that no payer has backed.
//!
//! A try's reserves all leave at once, so while a payer's ledger is silent, the others hold room for money that may not exist.
//! That harms no one until another try is refused for room. Then such tries are dropped, and their clients may repeat them.

use vatkeep_sdk::prelude::*;

use super::{
    Courier, Escrow, Task,
    attempt::{Event, Try},
    gather::Load,
    round::InHand,
};
use crate::{Cause, cause::Reason};

/// How long a payer's ledger may take to vote, and the least time between two sweeps.
const GRACE: Duration = Duration::from_secs(5);

impl Escrow {
    #[cold]
    pub(super) fn begin_sweep(&mut self, this: Ref<Self>, crowded: &str) {
        if self.links.begin_sweep(crowded, GRACE) {
            Courier::spawn(this, Task::SweepThrough(crowded.to_owned(), 0, self.counts.admitted));
        }
    }

    pub(super) fn sweep(&mut self, this: Ref<Self>, crowded: &str, after: u64, last: u64) {
        let mut load = Load::default();
        if let Some(rest) = self.open.between(Some(after), Some(last)).find(|number| !load.add(self, *number))
        {
            Courier::spawn(this, Task::SweepThrough(crowded.to_owned(), rest - 1, last));
        }
        let silent_payer = |attempt: &Try| attempt.silent_payer(|part| attempt.ledger(part) == crowded);
        load.round.retain(|InHand { number, attempt }| {
            let has_waited = Moment::now() > attempt.begun() + GRACE;
            has_waited && silent_payer(attempt).is_some() && self.recovery.may_decide(*number)
        });
        self.revise_all(this, load.round, |attempt| {
            let payer = attempt.ledger(silent_payer(attempt).expect("only such are left"));
            let why = format!("`{payer}` had not answered, and others needed the room at `{crowded}`");
            attempt.apply(Event::Drop(Reason::new(Cause::LedgerUnavailable, why).into()));
        });
    }
}
