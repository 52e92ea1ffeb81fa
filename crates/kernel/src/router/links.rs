//! What links ask of the kernel. The [history](crate::history) judges who a peer is, and the [pairs](crate::peers) do the rest.

use vatkeep_wire::{Ack, Batch, Hello, KernelId, Retirement, trace::Party};

use crate::{
    Kernel, LinkError, Want,
    census::Plant,
    clients::ClientStep,
    history::{HistoryStep, Verdict},
    peers::PairStep,
};

impl Kernel {
    /// Our half of a handshake. It does not disturb a connection that is up.
    pub fn greet(&mut self, peer: KernelId) -> Hello {
        self.with_pairs(|pairs| pairs.greet(peer))
    }

    /// Completes a handshake, in place of any earlier connection. `ours` is what `greet` gave for this connection.
    pub fn connect(&mut self, peer: KernelId, ours: Hello, theirs: Hello) -> Result<(), LinkError> {
        let party = Party { id: peer, incarnation: theirs.incarnation };
        let is_later = self.judge_hello(peer, theirs)?;
        let their_received = self.with_pairs(|pairs| pairs.check_streams(peer, ours, theirs))?;
        if !self.with_history(|history| history.weigh_hello(peer, ours, theirs)) {
            return Err(LinkError::Probe);
        }
        self.with_pairs(|pairs| pairs.admit_link(party, is_later))?;
        self.with_history(|history| history.drop_dispute(peer));
        HistoryStep::of(self).note_greeted(peer);
        if self.with_pairs(|pairs| pairs.open_link(party, ours, their_received)) {
            self.with_history(|history| history.meet(peer, party.incarnation));
        }
        self.with_pairs(|pairs| pairs.begin_to_talk(peer));
        self.scheduler.note_link(self.peers.live(peer).expect("it has connected"));
        self.cycles.retrace_waiters();
        Ok(())
    }

    /// Heeds what a hello shows of the two kernels' histories, and opens no link. Returns whether it is from a new incarnation.
    pub fn judge_hello(&mut self, peer: KernelId, theirs: Hello) -> Result<bool, LinkError> {
        match self.with_history(|history| history.judge(peer, theirs)) {
            Verdict::Latest => Ok(false),
            Verdict::Later => Ok(true),
            Verdict::Refused(error) => Err(error),
        }
    }

    /// Forgets what was received but not yet taken; the peer sends it again.
    pub fn disconnect(&mut self, peer: KernelId) {
        self.with_pairs(|pairs| pairs.disconnect(peer));
    }

    /// We have dialled the peer and greeted it, or that connection has ended with no link.
    pub fn set_dialled(&mut self, peer: KernelId, is_dialled: bool) {
        self.with_pairs(|pairs| pairs.set_dialled(peer, is_dialled));
    }

    /// Holds a batch in memory until `work` takes its entries. The link bounds how much is held.
    pub fn receive(&mut self, peer: KernelId, batch: Batch) -> Result<(), LinkError> {
        self.with_pairs(|pairs| pairs.receive(peer, batch))
    }

    pub fn acknowledge(&mut self, peer: KernelId, ack: Ack) -> Result<(), LinkError> {
        if self.with_pairs(|pairs| pairs.acknowledge(peer, ack))? {
            self.with_history(|history| history.strike_off(peer));
        }
        Ok(())
    }

    /// The next entries for this connection: about `room_bytes`, or more if none fits. Call it straight after `seal`.
    pub fn outgoing(&mut self, peer: KernelId, room_bytes: usize) -> Option<Batch> {
        self.with_pairs(|pairs| pairs.outgoing(peer, room_bytes))
    }

    /// How many entries the peer says that it has not yet sent, for [`crate::admin::Status::drain_s`].
    pub fn hear_backlog(&mut self, peer: KernelId, entries: u64) {
        self.with_pairs(|pairs| pairs.hear_backlog(peer, entries));
    }

    /// The link to this peer can carry at most so much.
    pub fn hear_link_rate(&mut self, peer: KernelId, bytes_per_s: u64) {
        self.with_pairs(|pairs| pairs.hear_link_rate(peer, bytes_per_s));
    }

    /// The link has carried so much. Unless it `was_full`, it may be able to carry more.
    pub fn hear_line_rate(&mut self, peer: KernelId, bytes_per_s: u64, was_full: bool) {
        self.with_pairs(|pairs| pairs.hear_line_rate(peer, bytes_per_s, was_full));
    }

    /// Bytes received from the peer and not yet taken.
    pub fn inbox_bytes(&self, peer: KernelId) -> usize {
        self.peers.inbox_bytes(peer)
    }

    /// How many entries this connection has not yet been given.
    pub fn backlog(&self, peer: KernelId) -> u64 {
        self.peers.backlog(peer)
    }

    /// The newest entry for this peer that someone may be waiting for. Those after it only tidy its tables.
    pub fn last_urgent(&self, peer: KernelId) -> u64 {
        self.peers.last_urgent(peer)
    }

    pub fn want(&self, peer: KernelId) -> Want {
        self.peers.want(&self.history, peer)
    }

    /// Whether the member is to be dialled even if nothing is at stake with it.
    pub fn has_yet_to_greet(&self, peer: KernelId) -> bool {
        self.peers.has_yet_to_greet(&self.history, peer)
    }

    /// Whether the next call with an expiry should find out at once if the peer is away, and if it is back.
    pub fn is_watching(&self, peer: KernelId) -> bool {
        self.peers.is_watching(&self.history, peer)
    }

    /// The members that must answer before what a lost peer held is let go, here or at a peer that has retired them.
    pub fn unheard_members(&self) -> Vec<KernelId> {
        self.peers.unheard_members()
    }

    /// A peer that leaves the roster keeps its outbox and tables, until it returns or is retired.
    pub fn set_roster(&mut self, roster: &[KernelId]) {
        let newcomers = self.with_history(|history| history.set_roster(roster));
        self.with_pairs(|pairs| pairs.welcome(newcomers));
    }

    /// What vats are told that each member is called, this kernel included.
    pub fn set_names(&mut self, members: &[(KernelId, &str)]) {
        self.with_history(|history| history.set_names(members));
    }

    /// Damages one row of the tables with `peer`. Returns false if there is nothing to damage.
    pub fn plant_difference(&mut self, peer: KernelId, plant: Plant) -> bool {
        let planted = self.with_pairs(|pairs| pairs.plant(peer, plant));
        // An import is held for a while, as it would be by a vat, or it would just be dropped.
        planted.flatten().map(|import| ClientStep::of(self).new_url(import.into(), false));
        self.finish_step();
        planted.is_some()
    }
}

/// Parting with a peer for good, on an operator's order or on the peer's word that it has done so.
///
/// A retired peer is told so whenever it connects, since its promises would otherwise wait for ever. That word ends only
/// what the hearer has with the incarnation that gave it, which a peer can also do by beginning another.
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
        let refusal = self.history.refusal_of_retired(peer).expect("it has just been retired");
        self.with_pairs(|pairs| pairs.close_link(peer, refusal));
        self.with_pairs(|pairs| pairs.canvass_afresh());
        self.with_pairs(|pairs| pairs.part_with(peer));
        self.with_history(|history| history.drop_dispute(peer));
    }

    /// The peer says that it has retired us. Each time, that also ends any rumour of a later incarnation of it.
    pub fn hear_of_retirement(&mut self, peer: KernelId, Retirement { by }: Retirement) {
        let is_heeded = self.with_history(|history| history.weigh_retirement(peer, by));
        if !is_heeded
            || by > self.history.members().latest(peer) && !PairStep::of(self).charge_incarnation(peer)
        {
            return;
        }
        if !self.history.members().has_retired_us(peer, by) {
            self.with_pairs(|pairs| pairs.close_link(peer, LinkError::HasRetiredUs));
            HistoryStep::of(self).be_retired(peer, by);
        }
        HistoryStep::of(self).note_greeted(peer);

        self.with_pairs(|pairs| pairs.part_with(peer));
    }
}
