//! Takes in a checkpoint, and keeps what has come through a restart or an election.
//!
//! A sender may go on where another left off, from a checkpoint of its own, if its log reaches back to the oldest that the
//! rows came from. They are then installed as of that one, and are [whole](Store::is_whole) once the log has been
//! replayed over them as far as the newest. Until the last piece the store is as it was.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatkeep_store::{Progress, Result, Share, Store, unpack};

use crate::{
    core::Context,
    encode,
    message::{Content, Lineage, Origin, Piece, TransferId},
};

/// A receiver gives up on a sender after this long with no sign of it.
const PATIENCE_TICKS: u64 = 200;
/// A restart loses about this much of a transfer.
const BOOKMARK_TICKS: u64 = 20;

/// What has come so far.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub lineage: Option<Lineage>,
    pub oldest: Origin,
    pub newest_index: u64,
    pub next_key: Bytes,
    pub filling: Progress,
}

#[derive(Default)]
pub(crate) struct Receiving {
    id: TransferId,
    next: u64,
    open: bool,
    idle_ticks: u64,
    /// `None` for rows from a copy of 0.7, which does not say until the end which checkpoint they are.
    arrival: Option<Arrival>,
    /// When this transfer began, and from where.
    began: (u64, Share),
    bookmarked_at_tick: u64,
}

impl Receiving {
    /// For a store that has just been opened.
    pub fn recall(store: &Store) -> Result<Self> {
        let note = store.resume_install()?;
        let arrival = note.and_then(|note| postcard::from_bytes(&note).ok());
        let mut receiving = Self { arrival, ..Self::default() };
        if receiving.arrival.is_none() {
            store.cancel_install();
        }
        receiving.pause();
        Ok(receiving)
    }

    /// Returns whether the piece was the next one. The caller acts on the last.
    pub fn take(
        &mut self,
        store: &Store,
        piece: &Piece,
        lineage: Option<Lineage>,
        context: &Context,
    ) -> Result<bool> {
        if piece.transfer > self.id && piece.number == 0 {
            (self.id, self.next, self.bookmarked_at_tick) = (piece.transfer, 0, context.tick);
            self.open = self.begin(store, &piece.content, lineage)?;
            self.began = (context.now_us, self.filling().unwrap_or_default().share);
        }
        if !self.open || (piece.transfer, piece.number) != (self.id, self.next) {
            return Ok(false);
        }
        match &piece.content {
            Content::Start { .. } => {}
            Content::Rows(rows) => store.install_chunk(rows)?,
            Content::Part { packed, share } => {
                let Some(rows) = unpack(packed) else { return Ok(false) };
                store.install_chunk(&rows)?;
                self.note_part(store, *share, context)?;
            }
            Content::End { .. } => self.open = false,
        }
        (self.next, self.idle_ticks) = (self.next + 1, 0);
        Ok(true)
    }

    /// Returns whether the sender begins where this copy needs it to.
    fn begin(&mut self, store: &Store, first: &Content, lineage: Option<Lineage>) -> Result<bool> {
        match first {
            Content::Start { origin, from } if !from.is_empty() => {
                let fits = |it: &&mut Arrival| it.next_key == from && it.lineage == lineage;
                let Some(arrival) = self.arrival.as_mut().filter(fits) else { return Ok(false) };
                arrival.newest_index = arrival.newest_index.max(origin.position.index);
                if origin.position.index < arrival.oldest.position.index {
                    arrival.oldest = origin.clone();
                }
            }
            _ => {
                self.arrival = None;
                store.begin_install()?;
                if let Content::Start { origin, .. } = first {
                    let (oldest, newest_index) = (origin.clone(), origin.position.index);
                    let (next_key, filling) = Default::default();
                    self.arrival = Some(Arrival { lineage, oldest, newest_index, next_key, filling });
                }
            }
        }
        Ok(true)
    }

    fn note_part(&mut self, store: &Store, share: Share, context: &Context) -> Result<()> {
        let Some(arrival) = &mut self.arrival else { return Ok(()) };
        let (began_us, first) = self.began;
        arrival.filling = Progress::since(first, share, context.now_us - began_us);
        // The program of 0.7 would take mixed rows for whole ones, so no sender is asked to go on while it may come back.
        if store.is_closed_to_0_7() {
            arrival.next_key = store.next_installed_key().into();
            if context.tick >= self.bookmarked_at_tick + BOOKMARK_TICKS {
                self.bookmarked_at_tick = context.tick;
                store.bookmark_install(encode(arrival))?;
            }
        }
        Ok(())
    }

    /// After the last piece. Returns the checkpoint to install the rows as, and the index from which they are whole.
    pub fn end(&mut self, last: Origin) -> (Origin, u64) {
        self.arrival.take().map_or((last, 0), |arrival| (arrival.oldest, arrival.newest_index))
    }

    pub fn arrival(&self) -> Option<&Arrival> {
        self.arrival.as_ref()
    }

    pub fn filling(&self) -> Option<Progress> {
        Some(self.arrival.as_ref()?.filling)
    }

    pub fn progress(&self) -> (TransferId, u64) {
        (self.id, self.next)
    }

    /// For the sender's question. A transfer whose first piece has yet to come is wanted too.
    pub fn wants(&mut self, transfer: TransferId) -> bool {
        self.note_life();
        transfer > self.id || (transfer == self.id && self.open)
    }

    pub fn note_life(&mut self) {
        self.idle_ticks = 0;
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    fn pause(&mut self) {
        self.open = false;
        self.arrival.iter_mut().for_each(|arrival| arrival.filling.left_s = None);
    }

    /// Lets the store checkpoint again.
    pub fn give_up(&mut self, store: &Store) {
        if std::mem::take(&mut self.open) | self.arrival.take().is_some() {
            store.cancel_install();
        }
    }

    /// Gives up on a leader that has gone, but not on rows that another could add to.
    pub fn tick(&mut self, store: &Store, term: u64) {
        self.idle_ticks += 1;
        if self.open && self.id.0 == term && self.idle_ticks <= PATIENCE_TICKS {
            return;
        }
        let is_of_use = self.arrival.as_ref().is_some_and(|arrival| !arrival.next_key.is_empty());
        if is_of_use && !store.is_space_low() { self.pause() } else { self.give_up(store) }
    }
}
