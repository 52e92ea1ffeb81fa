//! Reads some of a table's runs as one, in key order. Of rows with one key, only the newest is seen.

use std::sync::Arc;

use super::{
    block::Row,
    cache::Keep,
    cursor::Leaves,
    runs::{Piece, Run},
    source::Source,
};
use crate::{Result, keys::compare};

#[derive(Clone)]
pub(super) struct Merged {
    /// Newest first. Each is at a row.
    cursors: Vec<Cursor>,
    least: usize,
}

#[derive(Clone)]
struct Cursor {
    pieces: Arc<[Piece]>,
    piece: usize,
    leaves: Leaves,
    nth: usize,
    key: Vec<u8>,
    keep: Keep,
}

impl Cursor {
    /// Moves on to a row, unless it is at one. Returns whether there is any.
    fn settle(&mut self, source: &Source) -> Result<bool> {
        while self.nth == self.leaves.leaf.count() {
            if !self.leaves.advance(source)? {
                self.piece += 1;
                let Some(piece) = self.pieces.get(self.piece) else { return Ok(false) };
                self.leaves = Leaves::seek(source, piece.root, &[], self.keep)?;
            }
            self.nth = 0;
        }
        self.leaves.leaf.row(self.nth).copy_key(&mut self.key);
        Ok(true)
    }
}

impl Merged {
    pub fn seek(source: &Source, runs: &[Run], from: &[u8], keep: Keep) -> Result<Self> {
        let mut cursors = Vec::with_capacity(runs.len());
        for run in runs {
            let from = from.max(&run.from);
            let piece = run.pieces.partition_point(|piece| *piece.last < *from);
            let Some(Piece { root, .. }) = run.pieces.get(piece) else { continue };
            let leaves = Leaves::seek(source, *root, from, keep)?;
            let (Ok(nth) | Err(nth)) = leaves.leaf.search(from, None);
            let mut cursor = Cursor { pieces: run.pieces.clone(), piece, leaves, nth, key: Vec::new(), keep };
            if cursor.settle(source)? {
                cursors.push(cursor);
            }
        }
        Ok(Self { least: least(&cursors), cursors })
    }

    /// The key and its row, which may be a tombstone. `None` after the last.
    pub fn row(&self) -> Option<(&[u8], Row<'_>)> {
        self.cursors.get(self.least).map(|cursor| (&cursor.key[..], cursor.leaves.leaf.row(cursor.nth)))
    }

    /// After an error, seek again.
    pub fn advance(&mut self, source: &Source) -> Result<()> {
        for place in (self.least..self.cursors.len()).rev() {
            if place == self.least || compare(&self.cursors[place].key, &self.cursors[self.least].key).is_eq()
            {
                self.cursors[place].nth += 1;
                if !self.cursors[place].settle(source)? {
                    self.cursors.remove(place);
                }
            }
        }
        self.least = least(&self.cursors);
        Ok(())
    }
}

/// The first of those with the least key.
fn least(cursors: &[Cursor]) -> usize {
    (0..cursors.len()).min_by(|&left, &right| compare(&cursors[left].key, &cursors[right].key)).unwrap_or(0)
}
