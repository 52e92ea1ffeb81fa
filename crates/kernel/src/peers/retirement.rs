//! Parting with a peer for good, on an operator's order or on the peer's word that it has done so.
//!
//! A retired peer is told so whenever it connects, since its promises would otherwise wait for ever. That word ends only
//! what the hearer has with the incarnation that gave it, which a peer can also do by beginning another.

use vatkeep_abi::Code;
use vatkeep_wire::{KernelId, Retirement};

use crate::{Kernel, LinkError, history::HistoryStep};

impl Kernel {
    /// The node knows of a retirement that this store may have lost.
    pub fn recall_retirement(&mut self, peer: KernelId) {
        if self.is_running() && peer != self.history.id() && self.history.refusal_of_retired(peer).is_none() {
            self.retire(peer);
            self.record_action(format!("retire peer {peer} again, as the roster's history says"));
        }
    }

    pub(crate) fn retire(&mut self, peer: KernelId) {
        HistoryStep::of(self).retire(peer);
        self.close_link(peer, self.history.refusal_of_retired(peer).expect("it has just been retired"));
        self.canvass_afresh();
        self.part_with(peer);
        self.with_history(|history| history.drop_dispute(peer));
    }

    /// The peer says that it has retired us. Each time, that also ends any rumour of a later incarnation of it.
    pub fn hear_of_retirement(&mut self, peer: KernelId, Retirement { by }: Retirement) {
        let is_heeded = self.with_history(|history| history.weigh_retirement(peer, by));
        if !is_heeded || by > self.history.members().latest(peer) && !self.charge_incarnation(peer) {
            return;
        }
        if !self.history.members().has_retired_us(peer, by) {
            self.close_link(peer, LinkError::HasRetiredUs);
            HistoryStep::of(self).be_retired(peer, by);
        }
        HistoryStep::of(self).note_greeted(peer);
        self.peers.announced.push(peer);
        self.part_with(peer);
    }

    fn part_with(&mut self, peer: KernelId) {
        for id in self.peers.by_id.entry(peer).or_default().pairs().collect::<Vec<_>>() {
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
