//! Streams a checkpoint to a copy that the log can no longer serve, with a few pieces in memory at either end.
//!
//! The receiver takes only the next piece, and its store is unchanged until the last. A sender that hears no
//! progress sends its window again.

use std::collections::VecDeque;

use vatkeep_store::{Result, Snapshot, Store};

use crate::message::{Content, Piece, TransferId};

const WINDOW_PIECES: usize = 8;
const RESEND_TICKS: u64 = 10;
/// Either end gives up after this long with no progress. The last piece waits for a sync of the whole checkpoint.
const PATIENCE_TICKS: u64 = 200;

pub(crate) struct Sending {
    pub id: TransferId,
    pub index: u64,
    /// `None` once the last piece has been made.
    snapshot: Option<Snapshot>,
    window: VecDeque<Piece>,
    next_number: u64,
    idle_ticks: u64,
}

impl Sending {
    pub fn new(id: TransferId, snapshot: Snapshot) -> Self {
        let index = snapshot.position().index;
        Self { id, index, snapshot: Some(snapshot), window: VecDeque::new(), next_number: 0, idle_ticks: 0 }
    }

    /// The pieces that the window now has room for.
    pub fn advance(&mut self, taken_before: u64, piece_bytes: usize) -> Result<Vec<Piece>> {
        while self.window.pop_front_if(|piece| piece.number < taken_before).is_some() {
            self.idle_ticks = 0;
        }
        let already_sent = self.window.len();
        while self.window.len() < WINDOW_PIECES
            && let Some(snapshot) = &mut self.snapshot
        {
            let content = match snapshot.next_chunk(piece_bytes)? {
                Some(rows) => Content::Rows(rows.into()),
                None => Content::End { position: snapshot.position(), members: snapshot.members() },
            };
            self.snapshot.take_if(|_| matches!(content, Content::End { .. }));
            self.window.push_back(Piece { transfer: self.id, number: self.next_number, content });
            self.next_number += 1;
        }
        Ok(self.window.range(already_sent..).cloned().collect())
    }

    pub fn is_done(&self) -> bool {
        self.snapshot.is_none() && self.window.is_empty()
    }

    /// The pieces to send again, or `None` to give up.
    pub fn tick(&mut self) -> Option<Vec<Piece>> {
        self.idle_ticks += 1;
        let again = if self.idle_ticks.is_multiple_of(RESEND_TICKS) { self.window.len() } else { 0 };
        (self.idle_ticks < PATIENCE_TICKS).then(|| self.window.range(..again).cloned().collect())
    }
}

#[derive(Default)]
pub(crate) struct Receiving {
    id: TransferId,
    next: u64,
    open: bool,
    idle_ticks: u64,
}

impl Receiving {
    /// Returns whether the piece was the next one. The caller acts on the last.
    pub fn take(&mut self, store: &Store, piece: &Piece) -> Result<bool> {
        if piece.transfer > self.id && piece.number == 0 {
            store.begin_install()?;
            *self = Self { id: piece.transfer, open: true, ..Self::default() };
        }
        if !self.open || (piece.transfer, piece.number) != (self.id, self.next) {
            return Ok(false);
        }
        match &piece.content {
            Content::Rows(rows) => store.install_chunk(rows)?,
            Content::End { .. } => self.open = false,
        }
        (self.next, self.idle_ticks) = (self.next + 1, 0);
        Ok(true)
    }

    pub fn progress(&self) -> (TransferId, u64) {
        (self.id, self.next)
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    /// Gives up on a leader that has gone, so that the store can checkpoint again.
    pub fn tick(&mut self, store: &Store, term: u64) {
        self.idle_ticks += 1;
        if self.open && (self.id.0 != term || self.idle_ticks > PATIENCE_TICKS) {
            store.cancel_install();
            self.open = false;
        }
    }
}
