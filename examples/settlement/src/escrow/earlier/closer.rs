//! Calls of the escrow's own, which see something through after its caller has been answered.

use vatkeep_sdk::prelude::*;

use super::{
    Attempt, Escrow, LegId, LegResolution, RefundKey, Run, Status,
    room::{LONGEST_PAUSE_MS, has_room, is_backpressure},
};
use crate::{Decision, Hold};

/// Only its escrow ever holds it.
#[object(compact)]
pub struct Closer {
    escrow: Ref<Escrow>,
}

#[methods]
impl Closer {
    pub(super) fn of(escrow: Ref<Escrow>) -> Ref<Self> {
        Ref::new(Self { escrow })
    }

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
            Decision::Release => run.confirm(escrow, decision, attempts).await,
        }
    }

    /// Any answer but a refusal will do, also that the target has no such method.
    pub async fn await_room(this: Ref<Self>, key: u64, target: Ref, pause_ms: u64) -> Result<()> {
        sleep(Duration::from_millis(pause_ms)).await;
        if is_backpressure(&target.call::<Any>("standing", ()).await) {
            tail!(Self::await_room(this, key, target, LONGEST_PAUSE_MS.min(2 * pause_ms)));
        }
        this.read(|closer| closer.escrow).update(|escrow| _ = escrow.rooms.remove(&key));
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
        Err(has_room())
    }

    /// A ledger of version 0.5 has no keys, and so no `remind`.
    pub async fn remind(this: Ref<Self>, from: RefundKey) -> Result<()> {
        let (wants_more, next) =
            this.read(|closer| closer.escrow).read(|escrow| escrow.remind_of_slice(&from))?;
        match (wants_more.await, next) {
            (Ok(true), Some(next)) => tail!(Self::remind(this, next)),
            (Err(error), _) if error.code() != Some(Code::NoSuchMethod) => bail!("{error}"),
            _ => Ok(()),
        }
    }

    /// One promise for many: it settles once they all have, or one is rejected.
    pub async fn await_holds(_this: Ref<Self>, holds: Vec<Promise<Ref<Hold>>>) {
        _ = try_join_all(&holds).await;
    }

    /// As for `close`, only one of this call and the operator's goes on.
    pub async fn see_ruling_through(
        this: Ref<Self>,
        key: LegId,
        hold: Promise<Ref<Hold>>,
        attempt: Promise<()>,
        begun: Resolver<()>,
    ) -> Result<LegResolution> {
        ensure!(begun.fulfil(()), "the operator's call has gone on with `{}`", key.0);
        let escrow = this.read(|closer| closer.escrow);
        tail!(Escrow::deliver_ruling(escrow, key, hold, attempt))
    }
}

impl Run {
    /// Returns false unless the other call has begun: a busy vat may refuse it, or shed it later. The client's call
    /// must then see the decision through itself. The promise settles once, so just one of the two goes on.
    pub async fn hand_over(&self, escrow: Ref<Escrow>, decision: Decision, attempts: &Vec<Attempt>) -> bool {
        let (begun, resolver) = Promise::open();
        Closer::of(escrow).notify().close(self, decision, attempts, resolver).is_ok() && begun.await.is_ok()
    }
}
