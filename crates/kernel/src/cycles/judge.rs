//! Judging a trace's graph. Each kernel is believed only about its own nodes.

use std::collections::BTreeMap;

use petgraph::{
    Direction,
    algo::kosaraju_scc,
    graph::{DiGraph, NodeIndex},
};
use vatkeep_wire::trace::{Fact, Party, Seed};

use crate::Lookup;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Fate {
    Alive,
    Garbage,
    Doubtful,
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
    party: Party,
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
    indices: Lookup<(Party, u64), NodeIndex>,
    seeds: Lookup<(Party, Seed), NodeIndex>,
    remotes: Vec<Remote>,
    /// A node, its importer and its last mention.
    exports: Vec<(NodeIndex, Party, u64)>,
    /// For each kernel that made the second pass, how far it had taken its importers' streams.
    confirmed: BTreeMap<Party, BTreeMap<Party, u64>>,
}

impl Graph {
    fn node(&mut self, party: Party, number: u64) -> NodeIndex {
        let new = || {
            self.graph.add_node(Node {
                party,
                number,
                shape: Shape::default(),
                local_holds: 0,
                changed: false,
            })
        };
        *self.indices.entry((party, number)).or_insert_with(new)
    }

    fn shape(&mut self, party: Party, number: u64, shape: Shape) {
        let node = self.node(party, number);
        self.graph[node].shape = shape;
    }

    pub fn add(&mut self, party: Party, fact: Fact) {
        match fact {
            Fact::Is { seed, node } => {
                let node = self.node(party, node);
                self.seeds.insert((party, seed), node);
            }
            Fact::Held { node, holds } => self.shape(party, node, Shape::Held(holds)),
            Fact::Anchored { node } => self.shape(party, node, Shape::Anchored),
            Fact::Waits { node, any } => self.shape(party, node, Shape::Waits { any }),
            Fact::Edge { from, to } => {
                let (from, to) = (self.node(party, from), self.node(party, to));
                self.graph.add_edge(from, to, ());
                self.graph[to].local_holds += 1;
            }
            Fact::Exported { node, holder, mention } => {
                let node = self.node(party, node);
                self.exports.push((node, holder, mention));
            }
            // A kernel can speak only of what is owed to itself.
            Fact::Remote { seed: Seed::Promise { asker, .. }, .. } if asker != party => {}
            Fact::Remote { node, home, seed, sent, received } => {
                let node = self.node(party, node);
                self.remotes.push(Remote { node, home, seed, sent, received });
            }
            Fact::Truncated => {}
        }
    }

    pub fn confirm(&mut self, party: Party, changed: &[u64], received: Vec<(Party, u64)>) {
        for number in changed {
            if let Some(node) = self.indices.get(&(party, *number)) {
                self.graph[*node].changed = true;
            }
        }
        self.confirmed.insert(party, received.into_iter().collect());
    }

    /// Whether the node may not be as it was described.
    fn is_doubtful(&self, node: NodeIndex) -> bool {
        let node = &self.graph[node];
        node.changed || node.shape == Shape::Undescribed || !self.confirmed.contains_key(&node.party)
    }

    /// Adds the edges between kernels. Returns each remote's far end, where its home named one.
    fn join(&mut self) -> Vec<Option<NodeIndex>> {
        let ends: Vec<_> =
            self.remotes.iter().map(|remote| self.seeds.get(&(remote.home, remote.seed)).copied()).collect();
        for (remote, end) in self.remotes.iter().zip(&ends) {
            if let Some(end) = end {
                self.graph.add_edge(remote.node, *end, ());
            }
        }
        ends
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

    /// The fate of each of `us`'s nodes.
    pub fn judge_garbage(mut self, us: Party) -> BTreeMap<u64, Fate> {
        let ends = self.join();
        let mut doubts: Vec<_> = self.graph.node_indices().filter(|node| self.is_doubtful(*node)).collect();
        let mut importers = Lookup::default();
        for (remote, end) in self.remotes.iter().zip(ends) {
            match end {
                Some(end) => drop(importers.insert((end, self.graph[remote.node].party), remote)),
                None if !self.confirmed.contains_key(&remote.home) => doubts.push(remote.node),
                None => {}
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
            let taken = self.confirmed.get(&self.graph[node].party).and_then(|taken| taken.get(&holder));
            if mention > remote.received || taken.is_none_or(|taken| *taken < remote.sent) {
                doubts.extend([node, remote.node]);
            }
        }
        let alive = self.spread(&alive, Direction::Outgoing);
        // What a doubtful node leads to may be alive. What leads to one may be on a cycle that we have not seen whole.
        let (maybe_alive, maybe_on_cycle) =
            (self.spread(&doubts, Direction::Outgoing), self.spread(&doubts, Direction::Incoming));
        let fate = |index: usize| match (alive[index], maybe_alive[index], maybe_on_cycle[index]) {
            (true, _, false) => Fate::Alive,
            (false, false, _) => Fate::Garbage,
            _ => Fate::Doubtful,
        };
        let ours = self.graph.node_indices().filter(|node| self.graph[*node].party == us);
        ours.map(|node| (self.graph[node].number, fate(node.index()))).collect()
    }

    /// Each of `us`'s promises that is on a cycle, and whether it could not settle even if all outside the cycle did.
    pub fn deadlocked(mut self, us: Party) -> BTreeMap<u64, bool> {
        self.join();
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
        let ours =
            self.graph.node_indices().filter(|node| self.graph[*node].party == us && is_on_cycle(*node));
        ours.map(|node| (self.graph[node].number, needed[node.index()] > 0)).collect()
    }
}
