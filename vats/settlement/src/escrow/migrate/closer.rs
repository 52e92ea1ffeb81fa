//! Calls of the escrow's own, which see something through after its caller has been answered.

use vatkeep_sdk::prelude::*;

use super::{LegId, is_backpressure};
use crate::{Escrow, Hold, LegResolution, escrow::links::LONGEST_PAUSE_MS};

/// A wait for room ends in this error, which calls of version 0.5 take in place of a decision's answer.
pub(super) fn has_room() -> Error {
    Error::new("there may be room now").with_data(&"room")
}

/// Only its escrow ever holds it.
#[object(compact)]
pub struct Closer {
    escrow: Ref<Escrow>,
}

#[methods]
impl Closer {
    pub(in crate::escrow) fn of(escrow: Ref<Escrow>) -> Ref<Self> {
        Ref::new(Self { escrow })
    }

    /// Calls of version 0.5 send this. Any answer but a refusal will do, also that the target has no such method.
    pub async fn await_room(this: Ref<Self>, key: u64, target: Ref, pause_ms: u64) -> Result<()> {
        sleep(Duration::from_millis(pause_ms)).await;
        if is_backpressure(&target.call::<Any>("standing", ()).await) {
            tail!(Self::await_room(this, key, target, LONGEST_PAUSE_MS.min(2 * pause_ms)));
        }
        this.read(|closer| closer.escrow).update(|escrow| _ = escrow.earlier.rooms.remove(&key));
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
        Err(has_room())
    }

    /// Only one of this call and the operator's goes on.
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
