//! Waiting out backpressure.
//!
//! Nothing tells a vat when a full outbox or queue has room again. So one call for each ledger keeps trying, and all that
//! was refused waits for that call, however much it is.

use vatkeep_sdk::prelude::*;

use super::{Closer, Escrow, closer::CloserCalls};
use crate::Mandate;

pub(super) const FIRST_PAUSE_MS: u64 = 10;
pub(super) const LONGEST_PAUSE_MS: u64 = 500;
const ROOM: &str = "room";

pub(super) fn is_backpressure<T>(answer: &Result<T>) -> bool {
    answer.as_ref().is_err_and(Error::is_backpressure)
}

/// The wait ends in this error, so that it can stand in for a decision that has yet to be confirmed.
pub(super) fn has_room() -> Error {
    Error::new("there may be room now").with_data(&ROOM)
}

pub(super) fn is_room(error: &Error) -> bool {
    error.data::<String>().is_some_and(|data| data == ROOM)
}

impl Escrow {
    /// `target` is what refused a call: the ledger, or one of its holds.
    pub(super) fn room(&mut self, this: Ref<Self>, ledger: Ref<Mandate>, target: Ref) -> Promise<()> {
        let key = ledger.fingerprint();
        self.rooms.get(&key).filter(|room| room.settled().is_none()).unwrap_or_else(|| {
            let room = Closer::of(this).await_room(key, target, FIRST_PAUSE_MS);
            self.rooms.insert(&key, &room);
            room
        })
    }
}

/// The escrow's own queue may be too full for a call that waits for room.
pub(super) async fn pause_if_refused(rooms: &[Promise<()>]) {
    if rooms.iter().any(|room| room.settled().is_some()) {
        sleep(Duration::from_millis(LONGEST_PAUSE_MS)).await;
    }
}

pub(super) async fn wait_for_room(this: Ref<Escrow>, ledger: Ref<Mandate>, target: Ref) {
    let room = this.update(|escrow| escrow.room(this, ledger, target));
    pause_if_refused(&[room]).await;
    _ = room.await;
}
