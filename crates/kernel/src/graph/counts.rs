//! Where a node's counts are kept.
//!
//! They are in the node's row, but a reference is cheap to pass and a row can have 2 MiB. So the counts of a large node
//! change in a small row of their own, and go back into the node's whenever that is written anyway.

use super::Graph;
use crate::state::{Counts, GraphTables, Holds, Key, Node, Reader, Recount, Row, Slot, Table};

type Recounts = Table<Slot, Recount>;

/// Readies a node to be changed: its row has its latest counts from then until it is logged.
#[inline]
pub(super) fn take_back<'a, K: Key + Into<Slot>, N: Node + Row>(
    nodes: &'a mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
) -> Option<&'a mut N> {
    let (counts, apart) = read(nodes, recounts, &id)?;
    let node = nodes.get_mut(&id)?;
    if apart.is_some() {
        recounts.remove(&id.into());
        node.write_counts(counts);
    }
    Some(node)
}

/// The node's counts, and if they change apart from its row, the holds that the row has.
#[inline]
fn read<K: Key + Into<Slot>, N: Node + Row>(
    nodes: &mut Table<K, N>,
    recounts: &mut Recounts,
    id: &K,
) -> Option<(Counts, Option<u32>)> {
    let (node, is_changed) = nodes.get_with_change(id)?;
    let written = node.written_counts();
    if is_changed || !node.is_large() {
        return Some((written, None));
    }
    let counts = recounts.get(&id.clone().into()).map_or(written, |recount| recount.counts);
    Some((counts, Some(written.holds.all)))
}

#[inline]
fn write<K: Key + Into<Slot>, N: Node + Row>(
    nodes: &mut Table<K, N>,
    recounts: &mut Recounts,
    id: K,
    change: impl FnOnce(&mut Counts),
) -> Counts {
    let (mut counts, apart) = read(nodes, recounts, &id).expect("what is held exists");
    change(&mut counts);
    match apart {
        Some(replaced_holds) => _ = recounts.put(id.into(), Recount { counts, replaced_holds }),
        None => nodes.get_mut(&id).expect("it was just read").write_counts(counts),
    }
    counts
}

impl Graph {
    #[inline]
    fn find_counts(&mut self, slot: Slot) -> Option<(Counts, Option<u32>)> {
        let GraphTables { objects, promises, counts, .. } = &mut self.db;
        match slot {
            Slot::Object(id) => read(objects, counts, &id),
            Slot::Promise(id) => read(promises, counts, &id),
        }
    }

    #[inline]
    pub fn counts(&mut self, slot: Slot) -> Option<Counts> {
        self.find_counts(slot).map(|(counts, _)| counts)
    }

    /// The node is about to be removed.
    pub(super) fn forget_recount(&mut self, slot: Slot) {
        if let Some((_, Some(_))) = self.find_counts(slot) {
            self.db.counts.remove(&slot);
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
