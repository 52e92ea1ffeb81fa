//! Where a node's counts are kept.
//!
//! They are in the node's row, but a reference is cheap to pass and a row can have 2 MiB. So the counts of a large node
//! change in a small row of their own, and go back into the node's whenever that is written anyway.

use super::Graph;
use crate::{
    state::{Counts, Found, GraphTables, Holds, Key, Node, Reader, Recount, Row, Slot, Table},
    vats::Vats,
};

type Recounts = Table<Slot, Recount>;

/// Readies a node to be changed: its row has its latest counts from then until it is logged.
#[inline]
pub(super) fn take_back<'a, K: Key + Into<Slot>, N: Node + Row>(
    nodes: &'a mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
) -> Option<&'a mut N> {
    let found = nodes.find(&id)?;
    let recount = if are_apart(&found) { remove_recount(recounts, id.into()) } else { None };
    let node = found.change();
    recount.inspect(|counts| node.write_counts(*counts));
    Some(node)
}

/// Whether its counts change apart from its row.
#[inline]
fn are_apart<K: Key, N: Node + Row>(found: &Found<'_, K, N>) -> bool {
    let (node, is_changed) = found.with_change();
    !is_changed && node.is_large()
}

#[cold]
fn read_recount(recounts: &mut Recounts, slot: Slot) -> Option<Counts> {
    recounts.get(&slot).map(|recount| recount.counts)
}

#[cold]
fn remove_recount(recounts: &mut Recounts, slot: Slot) -> Option<Counts> {
    recounts.remove(&slot).map(|recount| recount.counts)
}

/// The node, with its latest counts.
#[inline]
pub(super) fn read<'a, K: Key + Into<Slot>, N: Node + Row>(
    nodes: &'a mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
) -> Option<(Found<'a, K, N>, Counts)> {
    let found = nodes.find(&id)?;
    let recount = if are_apart(&found) { read_recount(recounts, id.into()) } else { None };
    let counts = recount.unwrap_or(found.get().written_counts());
    Some((found, counts))
}

/// Returns the node, its latest counts, and whether the next record would have had it.
#[inline]
pub(super) fn remove<K: Key + Into<Slot>, N: Node + Row>(
    nodes: &mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
) -> (N, Counts, bool) {
    let found = nodes.find(&id).expect("only what exists is removed");
    let recount = if are_apart(&found) { remove_recount(recounts, id.into()) } else { None };
    let (node, is_changed) = found.with_change();
    let counts = recount.unwrap_or(node.written_counts());
    (found.remove(), counts, is_changed)
}

#[inline]
fn write<K: Key + Into<Slot> + Copy, N: Node + Row>(
    nodes: &mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
    change: impl FnOnce(&mut Counts),
) -> Counts {
    let found = nodes.find(&id).expect("what is held exists");
    let mut counts = found.get().written_counts();
    if are_apart(&found) {
        let replaced_holds = counts.holds.all;
        counts = read_recount(recounts, id.into()).unwrap_or(counts);
        change(&mut counts);
        recounts.put(id.into(), Recount { counts, replaced_holds });
    } else {
        change(&mut counts);
        found.change().write_counts(counts);
    }
    counts
}

impl Graph {
    #[inline]
    pub fn counts(&mut self, slot: Slot) -> Option<Counts> {
        let GraphTables { objects, promises, counts, .. } = &mut self.db;
        match slot {
            Slot::Object(id) => Some(read(objects, counts, id)?.1),
            Slot::Promise(id) => Some(read(promises, counts, id)?.1),
        }
    }

    /// Its counts, and whether it may hold anything that is on a garbage cycle. `None` if it is gone, or must stay anyway.
    #[inline]
    pub fn weigh(&mut self, slot: Slot, vats: &Vats) -> Option<(Counts, bool)> {
        let GraphTables { objects, promises, counts, .. } = &mut self.db;
        match slot {
            Slot::Object(id) => {
                read(objects, counts, id).map(|(it, counts)| (counts, it.get().has_edges(vats)))
            }
            Slot::Promise(id) => {
                let (found, counts) = read(promises, counts, id)?;
                (!found.get().stays()).then(|| (counts, !found.get().slots().is_empty()))
            }
        }
    }

    #[inline]
    pub fn holds(&mut self, slot: Slot) -> Option<Holds> {
        self.counts(slot).map(|counts| counts.holds)
    }

    /// Like [`Self::counts`], but what the cache keeps stays as it would have been.
    pub fn peek_counts(&mut self, slot: Slot) -> Option<Counts> {
        let (written, is_large) = match slot {
            Slot::Object(id) => self.objects().peek(&id).map(|it| (it.written_counts(), it.is_large())),
            Slot::Promise(id) => self.promises().peek(&id).map(|it| (it.written_counts(), it.is_large())),
        }?;
        let recount = if is_large { self.recounts().peek(&slot) } else { None };
        Some(recount.map_or(written, |recount| recount.counts))
    }

    pub fn recounts(&mut self) -> Reader<'_, Slot, Recount> {
        self.db.counts.reader()
    }

    /// Returns what they have become.
    #[inline]
    pub fn change_counts(&mut self, slot: Slot, change: impl FnOnce(&mut Counts)) -> Counts {
        self.barrier.touch(slot);
        self.change_counts_unseen(slot, change)
    }

    /// For what no trace describes.
    #[inline]
    pub(super) fn change_counts_unseen(&mut self, slot: Slot, change: impl FnOnce(&mut Counts)) -> Counts {
        let GraphTables { objects, promises, counts, .. } = &mut self.db;
        match slot {
            Slot::Object(id) => write(objects, counts, id, change),
            Slot::Promise(id) => write(promises, counts, id, change),
        }
    }
}
