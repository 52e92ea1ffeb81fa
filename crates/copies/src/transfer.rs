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
    /// `None` while a piece is being read, and after the last.
    snapshot: Option<Snapshot>,
    ended: bool,
    window: VecDeque<Piece>,
    next_number: u64,
    idle_ticks: u64,
}

impl Sending {
    pub fn new(id: TransferId, snapshot: Snapshot) -> Self {
        let index = snapshot.position().index;
        Self {
            id,
            index,
            snapshot: Some(snapshot),
            ended: false,
            window: VecDeque::new(),
            next_number: 0,
            idle_ticks: 0,
        }
    }

    pub fn wants_piece(&self) -> bool {
        self.snapshot.is_some() && self.window.len() < WINDOW_PIECES
    }

    /// Of two transfers the one that is further on goes first, since the kernel may be waiting for either to end. The
    /// other gets enough not to be given up.
    pub fn priority(&self) -> (bool, u64) {
        (self.window.is_empty() && self.idle_ticks >= RESEND_TICKS, self.next_number)
    }

    pub fn lend(&mut self, copy: u64, piece_bytes: usize) -> Option<Reading> {
        let snapshot = self.snapshot.take()?;
        Some(Reading { copy, id: self.id, snapshot, piece_bytes, rows: None })
    }

    /// Takes back what was lent, and returns the piece that was read.
    pub fn add(&mut self, Reading { snapshot, rows, .. }: Reading) -> Piece {
        self.ended = rows.is_none();
        let end = || Content::End { position: snapshot.position(), members: snapshot.members() };
        let content = rows.map_or_else(end, |rows| Content::Rows(rows.into()));
        self.snapshot = (!self.ended).then_some(snapshot);
        let piece = Piece { transfer: self.id, number: self.next_number, content };
        self.next_number += 1;
        self.window.push_back(piece.clone());
        piece
    }

    /// Returns whether every piece has now been taken.
    pub fn note_taken(&mut self, before: u64) -> bool {
        while self.window.pop_front_if(|piece| piece.number < before).is_some() {
            self.idle_ticks = 0;
        }
        self.ended && self.window.is_empty()
    }

    /// The pieces to send again, or `None` to give up.
    pub fn tick(&mut self) -> Option<Vec<Piece>> {
        self.idle_ticks += 1;
        let again = if self.idle_ticks.is_multiple_of(RESEND_TICKS) { self.window.len() } else { 0 };
        (self.idle_ticks < PATIENCE_TICKS).then(|| self.window.range(..again).cloned().collect())
    }
}

/// The reading of one piece. It is done outside the core, where it holds up no record.
pub(crate) struct Reading {
    pub copy: u64,
    pub id: TransferId,
    snapshot: Snapshot,
    piece_bytes: usize,
    rows: Option<Vec<u8>>,
}

impl Reading {
    pub fn run(&mut self) -> Result<()> {
        self.rows = self.snapshot.next_chunk(self.piece_bytes)?;
        Ok(())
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
