//! Streams a checkpoint to a copy that the log can no longer serve, with a few pieces in memory at either end.
//!
//! The [receiver](crate::arrival) takes only the next piece. A sender that hears no
//! progress asks, and sends its window again only if the answer shows a loss: the link may only be slow.

use std::collections::VecDeque;

use bytes::Bytes;
use vatkeep_store::{Result, Snapshot, Throttle};

use crate::message::{Body, Content, Origin, Piece, Question, TransferId};

/// Enough for 2 Gbit/s over a round trip of 30 ms. A slow link is given no more than it takes in a few ticks.
const MOST_WINDOW_PIECES: usize = 32;
const LEAST_WINDOW_PIECES: usize = 8;
const ASK_TICKS: u64 = 10;
/// A sender gives up on one piece after this long. The last waits for a sync of the whole checkpoint.
const PIECE_TICKS: u64 = 2400;

pub(crate) struct Sending {
    pub id: TransferId,
    /// The receiver will need the log after this.
    pub index: u64,
    /// It is not of 0.7.
    is_current: bool,
    /// `None` while a piece is being read, and after the last.
    snapshot: Option<Snapshot>,
    ended: bool,
    /// How many pieces were taken in each of the last ticks.
    taken: [usize; 4],
    /// Each with how many had been sent before it last was.
    window: VecDeque<(Piece, u64)>,
    next_number: u64,
    sent: u64,
    /// It has asked since the last progress.
    has_asked: bool,
    idle_ticks: u64,
}

impl Sending {
    pub fn new(id: TransferId, snapshot: Snapshot) -> Self {
        let index = snapshot.position().index;
        Self {
            id,
            index,
            is_current: false,
            snapshot: Some(snapshot),
            ended: false,
            taken: [0; 4],
            window: VecDeque::new(),
            next_number: 0,
            sent: 0,
            has_asked: false,
            idle_ticks: 0,
        }
    }

    /// Returns the first piece for a copy that is not of 0.7. It may have the rows before a key, as of `index` or later.
    pub fn start(&mut self, has: Option<(Bytes, u64)>) -> Piece {
        let snapshot = self.snapshot.as_mut().expect("nothing has been read");
        let (from, index) = has.unwrap_or((Bytes::new(), u64::MAX));
        snapshot.skip_to(from.to_vec());
        snapshot.set_packing(true);
        let origin =
            Origin { position: snapshot.position(), digest: snapshot.digest(), members: snapshot.members() };
        (self.index, self.is_current) = (self.index.min(index), true);
        self.push(Content::Start { origin, from })
    }

    pub fn wants_piece(&self) -> bool {
        let most = self.taken.iter().sum::<usize>().clamp(LEAST_WINDOW_PIECES, MOST_WINDOW_PIECES);
        self.snapshot.is_some() && self.window.len() < most
    }

    /// Of two transfers the one that is further on goes first, since the kernel may be waiting for either to end. The
    /// other gets enough not to be given up.
    pub fn priority(&self) -> (bool, u64) {
        (self.window.is_empty() && self.idle_ticks >= ASK_TICKS, self.next_number)
    }

    pub fn lend(&mut self, copy: u64, piece_bytes: usize, throttle: Option<Throttle>) -> Option<Reading> {
        let snapshot = self.snapshot.take()?;
        Some(Reading {
            copy,
            id: self.id,
            snapshot,
            piece_bytes,
            is_current: self.is_current,
            rows: None,
            throttle,
            is_hurried: false,
        })
    }

    /// Takes back what was lent, and returns the piece that was read.
    pub fn add(&mut self, Reading { snapshot, rows, .. }: Reading) -> Piece {
        self.ended = rows.is_none();
        let end = || Content::End {
            position: snapshot.position(),
            members: snapshot.members(),
            digest: snapshot.digest(),
        };
        let content = rows.unwrap_or_else(end);
        self.snapshot = (!self.ended).then_some(snapshot);
        self.push(content)
    }

    fn push(&mut self, content: Content) -> Piece {
        let piece = Piece { transfer: self.id, number: self.next_number, content };
        self.next_number += 1;
        self.window.push_back((piece.clone(), self.sent));
        self.sent += 1;
        piece
    }

    /// Returns a question if that is no progress, since a later piece must have arrived in place of the next.
    pub fn note_taken(&mut self, before: u64) -> Option<Body> {
        let length = self.window.len();
        self.window.retain(|(piece, _)| piece.number >= before);
        if self.window.len() < length {
            self.taken[0] += length - self.window.len();
            (self.idle_ticks, self.has_asked) = (0, false);
            return None;
        }
        (length > 0 && !self.has_asked).then(|| self.question())
    }

    pub fn is_done(&self) -> bool {
        self.ended && self.window.is_empty()
    }

    fn question(&mut self) -> Body {
        self.has_asked = true;
        Body::Asking(Question { transfer: self.id, sent: self.sent })
    }

    pub fn question_if_idle(&mut self) -> Option<Body> {
        let is_due = self.idle_ticks.is_multiple_of(ASK_TICKS) || (self.has_asked && self.idle_ticks > 1);
        is_due.then(|| self.question())
    }

    /// The pieces to send again, now that this question has been answered.
    pub fn lost(&mut self, question: Question) -> Vec<Piece> {
        if self.window.front().is_none_or(|&(_, sent_before)| sent_before >= question.sent) {
            return Vec::new();
        }
        let again = self.window.iter_mut().map(|(piece, sent_before)| {
            (*sent_before, self.sent) = (self.sent, self.sent + 1);
            piece.clone()
        });
        again.collect()
    }

    /// Returns whether to go on. A receiver says nothing while it syncs the whole checkpoint.
    pub fn tick(&mut self, is_heard: bool) -> bool {
        self.taken.rotate_right(1);
        (self.taken[0], self.idle_ticks) = (0, self.idle_ticks + 1);
        self.idle_ticks < PIECE_TICKS && (is_heard || self.ended)
    }
}

/// The reading of one piece. It is done outside the core, where it holds up no record.
pub(crate) struct Reading {
    pub copy: u64,
    pub id: TransferId,
    snapshot: Snapshot,
    piece_bytes: usize,
    pub throttle: Option<Throttle>,
    pub is_hurried: bool,
    is_current: bool,
    rows: Option<Content>,
}

impl Reading {
    pub fn run(&mut self) -> Result<()> {
        if self.is_hurried {
            self.snapshot.read_ahead(self.piece_bytes)?;
        }
        self.rows = match self.snapshot.next_chunk(self.piece_bytes)? {
            Some(rows) if self.is_current => {
                Some(Content::Part { packed: rows.into(), share: self.snapshot.share()? })
            }
            rows => rows.map(|rows| Content::Rows(rows.into())),
        };
        Ok(())
    }
}
