//! Parting with a peer for good, on an operator's order or on the peer's word that it has done so.
//!
//! A retired peer is told so whenever it connects, since its promises would otherwise wait for ever. That word ends only
//! what the hearer has with the incarnation that gave it, which a peer can also do by beginning another.

use vatkeep_abi::Code;
use vatkeep_wire::{Incarnation, KernelId, Retirement};

use crate::{Kernel, LinkError};

impl Kernel {
    /// The node knows of a retirement that this store may have lost.
    pub fn recall_retirement(&mut self, peer: KernelId) {
        if self.is_running() && peer != self.identity.id && self.refusal_of_retired(peer).is_none() {
            self.retire(peer);
            self.record_action(format!("retire peer {peer} again, as the roster's history says"));
        }
    }

    pub(crate) fn retire(&mut self, peer: KernelId) {
        self.change_peer(peer, |row| row.retired = true);
        self.close_link(peer, self.refusal_of_retired(peer).expect("it has just been retired"));
        self.canvass_afresh();
        self.part_with(peer);
        self.drop_dispute(peer);
    }

    /// What a peer that we have retired is told. A store that is not known to be current does not speak for the kernel.
    pub fn refusal_of_retired(&self, peer: KernelId) -> Option<LinkError> {
        self.peers.by_id.get(&peer).filter(|peer| peer.row.retired)?;
        let word = LinkError::Retired(Retirement { by: self.identity.incarnation });
        Some(if self.is_running() { word } else { LinkError::Stranger })
    }

    /// The peer says that it has retired us. Each time, that also ends any rumour of a later incarnation of it.
    pub fn hear_of_retirement(&mut self, peer: KernelId, Retirement { by }: Retirement) {
        let latest = self.latest_incarnation(peer);
        if !self.is_running() && by == latest && self.has_retired_us(peer, by) {
            return self.excuse(peer);
        }
        let is_heeded = self.is_running() && self.peers.is_member(peer) && by >= latest.max(Incarnation(1));
        if !is_heeded || by > latest && !self.charge_incarnation(peer) {
            return;
        }
        if !self.has_retired_us(peer, by) {
            self.alarm(format!(
                "peer {peer} has retired this kernel; run `vatkeep peer retire {peer}` here too"
            ));
            self.close_link(peer, LinkError::HasRetiredUs);
            self.change_peer(peer, |row| row.latest = by);
            self.peers.by_id[&peer].retired_us_as = Some(by);
            self.db.retired_us.put(peer, by);
        }
        self.peers.succession.ungreeted.remove(&peer);
        self.peers.announced.push(peer);
        self.part_with(peer);
    }

    pub(super) fn has_retired_us(&self, peer: KernelId, incarnation: Incarnation) -> bool {
        self.peers.by_id.get(&peer).is_some_and(|peer| peer.retired_us_as == Some(incarnation))
    }

    fn part_with(&mut self, peer: KernelId) {
        for id in self.peers.by_id[&peer].pairs().collect::<Vec<_>>() {
            // A store that is not known to be current may have sent more than it remembers.
            if !self.is_running() {
                self.pair_mut(id).row.left = u64::MAX;
            }
            self.end_pair(id, Code::PeerRetired);
        }
        self.canvass(Vec::new());
        self.settle_onward(peer);
    }
}
