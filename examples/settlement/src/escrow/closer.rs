//! Answering a client at the decision, while a call of the escrow's own sees the decision through.

use vatkeep_sdk::prelude::*;

use super::{Attempt, Escrow, Run, Status, run::FIRST_PAUSE_MS};
use crate::Decision;

/// Only its escrow ever holds it.
#[object(compact)]
pub struct Closer {
    escrow: Ref<Escrow>,
}

#[methods]
impl Closer {
    #[expect(private_interfaces, reason = "only a `pub` method takes messages")]
    pub async fn close(
        this: Ref<Self>,
        run: Run,
        decision: Decision,
        attempts: Vec<Attempt>,
    ) -> Result<Status> {
        let escrow = this.read(|closer| closer.escrow);
        match decision {
            Decision::Commit => {
                run.confirm_commits(escrow, attempts.into_iter().map(|(_, sent)| sent).collect()).await
            }
            Decision::Release => run.confirm(escrow, decision, attempts, FIRST_PAUSE_MS).await,
        }
    }
}

impl Run {
    /// Returns false if the vat's queue is full. The client's call must then see the decision through itself.
    pub fn hand_over(&self, escrow: Ref<Escrow>, decision: Decision, attempts: &Vec<Attempt>) -> bool {
        Ref::new(Closer { escrow }).notify().close(self, decision, attempts).is_ok()
    }
}
