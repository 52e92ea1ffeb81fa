//! Judging a trace's graph. Each member is believed only about its own nodes.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::{
    Direction,
    algo::kosaraju_scc,
    graph::{DiGraph, NodeIndex},
};
use vatkeep_wire::trace::{Fact, Party, Seed};

use super::members::{Members, Place, US};
use crate::Lookup;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Fate {
    Alive,
    Garbage,
    Doubtful,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Wait {
    /// It is on a cycle, and could not settle even if all outside the cycle did.
    Stuck,
    OnCycle,
    OnNoCycle,
    /// It leads to a question that its home does not know. That or its answer is on its way, and may close a cycle with no new wait.
    InTransit,
    /// It leads to something that was not described.
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq, Default)]
enum Shape {
    #[default]
    Undescribed,
    Anchored,
    Held(u64),
    Waits {
        any: bool,
    },
}

struct Node {
    member: Place,
    number: u64,
    shape: Shape,
    /// Edges into it from its own kernel.
    local_holds: u64,
    changed: bool,
}

struct Remote {
    node: NodeIndex,
    home: Party,
    seed: Seed,
    sent: u64,
    received: u64,
}

#[derive(Default)]
pub(super) struct Graph {
    graph: DiGraph<Node, ()>,
    indices: Lookup<(Place, u64), NodeIndex>,
    seeds: Lookup<(Place, Seed), NodeIndex>,
    remotes: Vec<Remote>,
    /// A node, its importer and its last mention.
    exports: Vec<(NodeIndex, Party, u64)>,
    /// For each member that made the second pass, how far it had taken its importers' streams.
    confirmed: BTreeMap<Place, BTreeMap<Party, u64>>,
}

impl Graph {
    fn node(&mut self, member: Place, number: u64) -> NodeIndex {
        let new = || {
            self.graph.add_node(Node {
                member,
                number,
                shape: Shape::default(),
                local_holds: 0,
                changed: false,
            })
        };
        *self.indices.entry((member, number)).or_insert_with(new)
    }

    fn shape(&mut self, member: Place, number: u64, shape: Shape) {
        let node = self.node(member, number);
        self.graph[node].shape = shape;
    }

    pub fn add(&mut self, member: Place, fact: Fact) {
        match fact {
            Fact::Is { seed, node } => {
                let node = self.node(member, node);
                self.seeds.insert((member, seed), node);
            }
            Fact::Held { node, holds } => self.shape(member, node, Shape::Held(holds)),
            Fact::Anchored { node } => self.shape(member, node, Shape::Anchored),
            Fact::Waits { node, any } => self.shape(member, node, Shape::Waits { any }),
            Fact::Edge { from, to } => {
                let (from, to) = (self.node(member, from), self.node(member, to));
                self.graph.add_edge(from, to, ());
                self.graph[to].local_holds += 1;
            }
            Fact::Exported { node, holder, mention } => {
                let node = self.node(member, node);
                self.exports.push((node, holder, mention));
            }
            Fact::Remote { node, home, seed, sent, received } => {
                let node = self.node(member, node);
                self.remotes.push(Remote { node, home, seed, sent, received });
            }
            Fact::Truncated => {}
        }
    }

    pub fn confirm(&mut self, member: Place, changed: &[u64], received: Vec<(Party, u64)>) {
        for number in changed {
            if let Some(node) = self.indices.get(&(member, *number)) {
                self.graph[*node].changed = true;
            }
        }
        self.confirmed.insert(member, received.into_iter().collect());
    }

    /// The numbers of those of our own nodes that could be on a cycle.
    pub fn own_with_edges_in(&self) -> BTreeSet<u64> {
        let held = self.graph.node_weights().filter(|node| node.local_holds > 0);
        let sown = self.seeds.values().map(|node| &self.graph[*node]);
        held.chain(sown).filter(|node| node.member == US).map(|node| node.number).collect()
    }

    /// Whether the node may not be as it was described.
    fn is_doubtful(&self, node: NodeIndex) -> bool {
        let node = &self.graph[node];
        node.changed || node.shape == Shape::Undescribed || !self.confirmed.contains_key(&node.member)
    }

    /// The node that a remote stands for, as this member of its home has it.
    fn end(&self, remote: &Remote, home: Place) -> Option<NodeIndex> {
        self.seeds.get(&(home, remote.seed)).copied()
    }

    /// Marks everything that can be reached from `starts` in one direction.
    fn spread(&self, starts: &[NodeIndex], direction: Direction) -> Vec<bool> {
        let (mut reached, mut stack) = (vec![false; self.graph.node_count()], starts.to_vec());
        while let Some(node) = stack.pop() {
            if !std::mem::replace(&mut reached[node.index()], true) {
                stack.extend(self.graph.neighbors_directed(node, direction));
            }
        }
        reached
    }

    /// The number and fate of each of our own nodes, in order.
    pub fn judge_garbage(mut self, members: &Members) -> Vec<(u64, Fate)> {
        let mut doubts: Vec<_> = self.graph.node_indices().filter(|node| self.is_doubtful(*node)).collect();
        let mut importers = Lookup::default();
        for remote in &self.remotes {
            let member = self.graph[remote.node].member;
            let holder = members.all[member].party;
            let home = members.spokesman(member, remote.home);
            if home.is_none_or(|home| self.end(remote, home).is_none() && !self.confirmed.contains_key(&home))
            {
                doubts.push(remote.node);
            }
            for &home in members.of(remote.home) {
                let Some(end) = self.end(remote, home) else { continue };
                let spokesman = members.spokesman(home, holder);
                if spokesman.is_none_or(|spokesman| spokesman == member) {
                    self.graph.add_edge(remote.node, end, ());
                }
                if spokesman == Some(member) {
                    importers.insert((end, holder), remote);
                }
            }
        }
        let held_from_outside =
            |node: &Node| !matches!(node.shape, Shape::Held(holds) if holds == node.local_holds);
        let mut alive: Vec<_> =
            self.graph.node_indices().filter(|node| held_from_outside(&self.graph[*node])).collect();
        for &(node, holder, mention) in &self.exports {
            let Some(remote) = importers.get(&(node, holder)) else {
                alive.push(node);
                continue;
            };
            // A reference may be in flight from the home, or a use of it to the home.
            let taken = self.confirmed.get(&self.graph[node].member).and_then(|taken| taken.get(&holder));
            if mention > remote.received || taken.is_none_or(|taken| *taken < remote.sent) {
                doubts.extend([node, remote.node]);
            }
        }
        let alive = self.spread(&alive, Direction::Outgoing);
        // What a doubtful node leads to may be alive. What leads to one may be on a cycle that we have not seen whole.
        let (maybe_alive, maybe_on_cycle) =
            (self.spread(&doubts, Direction::Outgoing), self.spread(&doubts, Direction::Incoming));
        // Where a kernel has answered twice, a cycle may run through one copy and its doubt lie in the other.
        let is_split = self.confirmed.keys().any(|place| members.all[*place].route.len() > 1);
        let is_unsure = is_split && (!doubts.is_empty() || self.confirmed.len() < members.all.len());
        let fate = |index: usize| match (alive[index], maybe_alive[index], maybe_on_cycle[index]) {
            (true, _, false) if !is_unsure => Fate::Alive,
            (false, false, _) => Fate::Garbage,
            _ => Fate::Doubtful,
        };
        let ours = self.graph.node_indices().filter(|node| self.graph[*node].member == US);
        let mut fates: Vec<_> = ours.map(|node| (self.graph[node].number, fate(node.index()))).collect();
        fates.sort_unstable_by_key(|(number, _)| *number);
        fates
    }

    /// What each of our own promises waits for.
    pub fn judge_waits(mut self, members: &Members) -> BTreeMap<u64, Wait> {
        let is_undescribed = |node: &NodeIndex| self.graph[*node].shape == Shape::Undescribed;
        let mut loose_ends: Vec<_> = self.graph.node_indices().filter(is_undescribed).collect();
        let has_said_all =
            |home: Place| self.confirmed.contains_key(&home) && !members.all[home].is_cut_short;
        let mut in_transit = Vec::new();
        for remote in &self.remotes {
            let home = members.spokesman(self.graph[remote.node].member, remote.home);
            match home.and_then(|home| self.end(remote, home)) {
                Some(end) => _ = self.graph.add_edge(remote.node, end, ()),
                None if home.is_some_and(has_said_all) => in_transit.push(remote.node),
                None => loose_ends.push(remote.node),
            }
        }
        let is_unknown = self.spread(&loose_ends, Direction::Incoming);
        let is_in_transit = self.spread(&in_transit, Direction::Incoming);
        let mut component = vec![0; self.graph.node_count()];
        for (number, nodes) in kosaraju_scc(&self.graph).into_iter().enumerate() {
            nodes.into_iter().for_each(|node| component[node.index()] = number);
        }
        let together = |a: NodeIndex, b: NodeIndex| component[a.index()] == component[b.index()];
        // How many more promises of its own component must settle before each can.
        let needs = |node: NodeIndex| {
            let inside = self.graph.neighbors(node).filter(|other| together(node, *other)).count();
            match self.graph[node].shape {
                _ if self.is_doubtful(node) => 0,
                Shape::Waits { any: false } => inside,
                Shape::Waits { any: true } if inside == self.graph.neighbors(node).count() => inside.min(1),
                _ => 0,
            }
        };
        let mut needed: Vec<usize> = self.graph.node_indices().map(needs).collect();
        let mut settling: Vec<_> =
            self.graph.node_indices().filter(|node| needed[node.index()] == 0).collect();
        while let Some(node) = settling.pop() {
            for waiter in self
                .graph
                .neighbors_directed(node, Direction::Incoming)
                .filter(|waiter| together(node, *waiter))
            {
                if needed[waiter.index()] == 1 {
                    settling.push(waiter);
                }
                needed[waiter.index()] = needed[waiter.index()].saturating_sub(1);
            }
        }
        let is_on_cycle = |node| self.graph.neighbors(node).any(|other| together(node, other));
        let wait = |node: NodeIndex| match is_on_cycle(node) {
            true if needed[node.index()] > 0 => Wait::Stuck,
            true => Wait::OnCycle,
            false if is_unknown[node.index()] => Wait::Unknown,
            false if is_in_transit[node.index()] => Wait::InTransit,
            false => Wait::OnNoCycle,
        };
        let ours = self.graph.node_indices().filter(|node| self.graph[*node].member == US);
        ours.map(|node| (self.graph[node].number, wait(node))).collect()
    }
}
