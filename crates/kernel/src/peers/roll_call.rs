//! Making sure that nothing is still on its way from a peer that has died, before a [`super::canvass`] is answered.
//!
//! The network may hold a dead process's last entries for any time, and they may hand over what only it held. So every
//! connection that is open when a roll call begins must close, or carry the acknowledgement of a `Ping` sent since. That
//! includes one that we have dialled and greeted, since the answer may have entries behind it.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_wire::{Entry, KernelId};

use super::{Pair, PairStep, Peers};
use crate::state::PairId;

/// The least time between the starts of two, since any member can ask for one.
const GAP_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct RollCall {
    /// Peers that we have dialled and greeted, and that have yet to answer.
    dialled: BTreeSet<KernelId>,
    /// How many have begun, and whether another is to.
    begun: u64,
    is_wanted: bool,
    not_before_us: u64,
    /// Who has yet to answer the last, and its `Ping` once it has a link.
    absent: BTreeMap<KernelId, Option<(PairId, u64)>>,
}

impl RollCall {
    /// Returns the number of one that will begin after now.
    pub fn ask_for_one(&mut self) -> u64 {
        self.is_wanted = true;
        self.begun + 1
    }

    pub fn has_ended(&self, number: u64) -> bool {
        number < self.begun || number == self.begun && self.absent.is_empty()
    }

    pub fn note_link_closed(&mut self, peer: KernelId) {
        self.absent.remove(&peer);
    }
}

impl PairStep<'_> {
    pub fn set_dialled(&mut self, peer: KernelId, is_dialled: bool) {
        let roll = &mut self.peers.roll_call;
        if is_dialled {
            roll.dialled.insert(peer);
        } else if roll.dialled.remove(&peer) {
            roll.absent.remove(&peer);
        }
    }

    /// The pair has a new link.
    pub(super) fn call_if_absent(&mut self, pair: PairId) {
        let peer = self.peers[pair].row.peer;
        self.peers.roll_call.dialled.remove(&peer);
        if self.peers.roll_call.absent.contains_key(&peer) {
            self.call_on(pair);
        }
    }

    fn call_on(&mut self, pair: PairId) {
        let ping = self.send(pair, &Entry::Ping);
        self.peers.roll_call.absent.insert(self.peers[pair].row.peer, Some((pair, ping)));
    }

    pub(super) fn advance_roll_call(&mut self) {
        let (pairs, now_us) = (&self.peers.pairs, self.clock.now.steady_us);
        let is_unanswered = |(id, ping): (PairId, u64)| !pairs[id.0 as usize].has_acknowledged(ping);
        self.peers.roll_call.absent.retain(|_, ping| ping.is_none_or(is_unanswered));
        if self.peers.next_roll_call_us().is_none_or(|at_us| at_us > now_us) {
            return;
        }
        let roll = &mut self.peers.roll_call;
        (roll.begun, roll.is_wanted, roll.not_before_us) = (roll.begun + 1, false, now_us + GAP_US);
        roll.absent.extend(roll.dialled.iter().map(|peer| (*peer, None)));
        let live = self.peers.by_id.values().filter_map(|peer| peer.live);
        for pair in Vec::from_iter(live.filter(|pair| self.peers[*pair].link.is_some())) {
            self.call_on(pair);
        }
    }
}

impl Pair {
    pub(super) fn has_acknowledged(&self, entry: u64) -> bool {
        self.heard.map_or(self.row.acknowledged, |ack| ack.received) >= entry
    }
}

impl Peers {
    pub fn next_roll_call_us(&self) -> Option<u64> {
        let roll = &self.roll_call;
        (roll.is_wanted && roll.absent.is_empty()).then_some(roll.not_before_us)
    }
}
