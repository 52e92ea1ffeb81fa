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
        begun: Resolver<()>,
    ) -> Result<Status> {
        ensure!(begun.fulfil(()), "the client's call has gone on with `{}`", run.id);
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
    /// Returns false unless the other call has begun: a busy vat may refuse it, or shed it later. The client's call
    /// must then see the decision through itself. The promise settles once, so just one of the two goes on.
    pub async fn hand_over(&self, escrow: Ref<Escrow>, decision: Decision, attempts: &Vec<Attempt>) -> bool {
        let (begun, resolver) = Promise::open();
        Ref::new(Closer { escrow }).notify().close(self, decision, attempts, resolver).is_ok()
            && begun.await.is_ok()
    }
}
