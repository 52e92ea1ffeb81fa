//! Reads some of a table's runs as one, in key order. Of rows with one key, only the newest is seen.

use std::{cmp::Reverse, sync::Arc};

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
    /// Newest first.
    cursors: Vec<Cursor>,
    /// The places of those that are at a row, by key and then by place, backwards.
    order: Vec<usize>,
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
        let mut order: Vec<_> = (0..cursors.len()).collect();
        order.sort_by_key(|&place| Reverse((&cursors[place].key, place)));
        Ok(Self { cursors, order })
    }

    /// The key and its row, which may be a tombstone. `None` after the last.
    pub fn row(&self) -> Option<(&[u8], Row<'_>)> {
        let cursor = &self.cursors[*self.order.last()?];
        Some((&cursor.key, cursor.leaves.leaf.row(cursor.nth)))
    }

    /// After an error, seek again.
    pub fn advance(&mut self, source: &Source) -> Result<()> {
        let Self { cursors, order } = self;
        while let Some(place) = order.pop() {
            let is_tied =
                order.last().is_some_and(|&next| compare(&cursors[next].key, &cursors[place].key).is_eq());
            cursors[place].nth += 1;
            if cursors[place].settle(source)? {
                let is_later = |&other: &usize| {
                    compare(&cursors[other].key, &cursors[place].key).then(other.cmp(&place)).is_gt()
                };
                order.insert(order.partition_point(is_later), place);
            }
            if !is_tied {
                break;
            }
        }
        Ok(())
    }
}
