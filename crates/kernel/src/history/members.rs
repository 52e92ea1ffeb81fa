//! The other kernels: which are listed, which incarnation of each is the latest, and who has retired whom.

use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};
use vatkeep_wire::{Incarnation, KernelId, Retirement};

use super::{History, HistoryStep, names::Names};
use crate::{
    LinkError,
    state::{HistoryTables, PeerRow},
};

#[derive(Default)]
pub(super) struct Member {
    pub row: PeerRow,
    /// The last of its incarnations to say that it has retired us.
    retired_us_as: Option<Incarnation>,
    /// Its last hello came from an incarnation that has ended.
    pub was_ended_one: bool,
}

#[derive(Default)]
pub(crate) struct Members {
    roster: IndexSet<KernelId, FixedState>,
    pub(super) names: std::sync::Arc<Names>,
    /// Those that have been met or retired.
    pub(super) known: IndexMap<KernelId, Member, FixedState>,
}

impl Members {
    pub(super) fn load(db: &mut HistoryTables) -> Self {
        let mut members = Self::default();
        let (known, first) = (&mut members.known, KernelId::default());
        db.peers.slice(&first, usize::MAX, |id, row| known.entry(*id).or_default().row = *row);
        db.retired_us
            .slice(&first, usize::MAX, |id, by| known.entry(*id).or_default().retired_us_as = Some(*by));
        members
    }

    /// Returns the newcomers.
    pub(super) fn set_roster(&mut self, us: KernelId, roster: &[KernelId]) -> Vec<KernelId> {
        let before =
            std::mem::replace(&mut self.roster, roster.iter().copied().filter(|peer| *peer != us).collect());
        self.roster.difference(&before).copied().collect()
    }

    pub fn roster(&self) -> &IndexSet<KernelId, FixedState> {
        &self.roster
    }

    pub fn known(&self) -> impl Iterator<Item = KernelId> {
        self.known.keys().copied()
    }

    /// Those on the roster that have not been retired.
    pub fn current(&self) -> impl Iterator<Item = KernelId> {
        self.roster.iter().copied().filter(|peer| !self.is_retired(*peer))
    }

    pub fn is_member(&self, peer: KernelId) -> bool {
        self.roster.contains(&peer) && !self.is_retired(peer)
    }

    pub fn is_retired(&self, peer: KernelId) -> bool {
        self.known.get(&peer).is_some_and(|member| member.row.retired)
    }

    pub fn latest(&self, peer: KernelId) -> Incarnation {
        self.known.get(&peer).map(|member| member.row.latest).unwrap_or_default()
    }

    pub fn has_retired_us(&self, peer: KernelId, incarnation: Incarnation) -> bool {
        self.known.get(&peer).is_some_and(|member| member.retired_us_as == Some(incarnation))
    }
}

impl History {
    /// Those that this kernel has retired.
    pub fn retired_peers(&self) -> Vec<KernelId> {
        self.members.known().filter(|peer| self.members.is_retired(*peer)).collect()
    }

    /// What a peer that we have retired is told. A store that is not known to be current does not speak for the kernel.
    pub fn refusal_of_retired(&self, peer: KernelId) -> Option<LinkError> {
        let word = LinkError::Retired(Retirement { by: self.identity.incarnation });
        self.members.is_retired(peer).then(|| if self.is_running() { word } else { LinkError::Stranger })
    }

    /// Whether there is any use in the peer's greeting us.
    pub fn would_connect(&self, peer: KernelId) -> bool {
        self.members.is_member(peer) && !self.is_fenced()
    }
}

impl HistoryStep<'_> {
    /// Returns the newcomers.
    pub fn set_roster(&mut self, roster: &[KernelId]) -> Vec<KernelId> {
        let newcomers = self.own.members.set_roster(self.own.identity.id, roster);
        self.await_newcomers(&newcomers);
        newcomers
    }

    pub fn set_names(&mut self, members: &[(KernelId, &str)]) {
        self.own.members.names = Names::new(members).into();
    }

    /// The peer has itself shown a later incarnation.
    pub fn meet(&mut self, peer: KernelId, incarnation: Incarnation) {
        self.change_member(peer, |row| row.latest = incarnation);
    }

    pub fn retire(&mut self, peer: KernelId) {
        self.change_member(peer, |row| row.retired = true);
    }

    /// Returns whether the peer's word that it has retired us counts.
    pub fn weigh_retirement(&mut self, peer: KernelId, by: Incarnation) -> bool {
        let latest = self.own.members.latest(peer);
        if !self.own.is_running() && by == latest && self.own.members.has_retired_us(peer, by) {
            self.excuse(peer);
            return false;
        }
        self.own.is_running() && self.own.members.is_member(peer) && by >= latest.max(Incarnation(1))
    }

    pub fn be_retired(&mut self, peer: KernelId, by: Incarnation) {
        self.alarm(format!("peer {peer} has retired this kernel; run `vatkeep peer retire {peer}` here too"));
        self.meet(peer, by);
        self.own.members.known[&peer].retired_us_as = Some(by);
        self.own.db.retired_us.put(peer, by);
    }

    fn change_member(&mut self, id: KernelId, change: impl FnOnce(&mut PeerRow)) {
        let row = &mut self.own.members.known.entry(id).or_default().row;
        change(row);
        self.own.db.peers.put(id, *row);
    }
}
