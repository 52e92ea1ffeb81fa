//! Marking, in slices, what this kernel's own roots reach. A whole trace need not describe any of that.
//!
//! Nothing is watched meanwhile. A node that is missed is described like any other. One that is marked and then dies
//! was let go after the trace began, and that made a suspect which this trace will not acquit.

use super::CollectorStep;
use crate::{
    Lookup,
    schedule::Source,
    state::{Kind, MapKey, Node, PromiseId, Scope, Slot, first_map_key, key_slot},
    waits::Probing,
};

enum Visit {
    Node(Slot),
    Maps(Box<MapKey>),
}

pub(super) struct Rooted {
    /// A bit for each node, in words of 64 consecutive numbers.
    marks: Lookup<u64, u64>,
    /// Where the search for nodes that roots hold has got to.
    cursor: Option<Slot>,
    stack: Vec<Visit>,
}

impl Rooted {
    pub fn new() -> Self {
        Self { marks: Lookup::default(), cursor: Some(Slot::FIRST), stack: Vec::new() }
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.marks.get(&(slot.number() / 64)).is_some_and(|word| word >> (slot.number() % 64) & 1 == 1)
    }

    pub fn is_done(&self) -> bool {
        self.cursor.is_none() && self.stack.is_empty()
    }

    /// Keeps the marks made so far.
    pub fn stop(&mut self) {
        (self.cursor, self.stack) = (None, Vec::new());
    }

    fn mark(&mut self, slot: Slot) {
        if !self.has(slot) {
            *self.marks.entry(slot.number() / 64).or_default() |= 1 << (slot.number() % 64);
            self.stack.push(Visit::Node(slot));
        }
    }
}

impl CollectorStep<'_> {
    /// Looks at about `rows` more rows, or as many as are at hand. Marking again does no harm.
    pub(super) fn mark_rooted(&mut self, rooted: &mut Rooted, rows: usize) {
        let mut done = 0;
        while done < rows && !rooted.is_done() {
            let (visit, cursor) = (rooted.stack.pop(), rooted.cursor);
            let is_read = self.is_at_hand(Source::Cycles, |step| {
                done += match &visit {
                    Some(Visit::Node(slot)) => step.mark_held(rooted, *slot),
                    Some(Visit::Maps(from)) => step.mark_maps(rooted, from, rows - done),
                    None => step.find_rooted(rooted, rows - done),
                }
            });
            if !is_read {
                rooted.cursor = cursor;
                return rooted.stack.extend(visit);
            }
        }
    }

    fn find_rooted(&mut self, rooted: &mut Rooted, rows: usize) -> usize {
        let (vats, mut large, cursor) =
            (self.vats, Vec::new(), rooted.cursor.expect("the search is not over"));
        let mut see = |slot: Slot, node: &dyn Node| match node.is_large() {
            true => large.push(slot),
            false if node.written_counts().holds.rooted > 0 => rooted.mark(slot),
            false => {}
        };
        let next = match cursor {
            Slot::Object(from) => {
                let next = self.graph.objects().slice(&from, rows, |id, object| {
                    // All that a vat's root holds is rooted itself.
                    let is_inner = matches!(&object.kind, Kind::Local(local) if !local.root);
                    if is_inner && object.has_edges(vats) {
                        see((*id).into(), object);
                    }
                });
                Some(next.map_or(PromiseId(0).into(), Slot::from))
            }
            Slot::Promise(from) => (self.graph.promises())
                .slice(&from, rows, |id, promise| {
                    if !promise.slots().is_empty() {
                        see((*id).into(), promise);
                    }
                })
                .map(Slot::from),
        };
        rooted.cursor = next;
        for slot in large {
            // Counts that are cold read as those in the node's row, which may be out of date.
            if self.graph.peek_counts(slot).is_some_and(|counts| counts.holds.rooted > 0)
                && !self.waits.misses().any()
            {
                rooted.mark(slot);
            }
        }
        rows
    }

    fn mark_held(&mut self, rooted: &mut Rooted, slot: Slot) -> usize {
        let held = match slot {
            Slot::Promise(id) => self.graph.promises().get(&id).map_or(&[][..], |promise| promise.slots()),
            Slot::Object(id) => match self.graph.objects().get(&id).map(|object| &object.kind) {
                Some(Kind::Local(local)) if !local.root => {
                    rooted.stack.extend(local.maps_hold.then(|| Visit::Maps(first_map_key(id).into())));
                    &local.state.slots
                }
                _ => &[][..],
            },
        };
        held.iter().for_each(|held| rooted.mark(*held));
        1 + held.len() / 16
    }

    fn mark_maps(&mut self, rooted: &mut Rooted, from: &MapKey, rows: usize) -> usize {
        let (below, mut done) = (rooted.stack.len(), 0);
        self.vat_reader.rows().maps.scan_within(Scope::Owner, from, |key, value| {
            if done >= rows {
                // Under what this slice found, so that the stack stays short.
                rooted.stack.insert(below, Visit::Maps(key.clone().into()));
            }
            let goes_on = done < rows;
            if goes_on {
                done += 1 + value.slots.len() / 16;
                value.slots.iter().copied().chain(key_slot(key)).for_each(|held| rooted.mark(held));
            }
            goes_on
        });
        done.max(1)
    }
}
