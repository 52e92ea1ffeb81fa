//! Marks: making them, remembering which a peer was given, and telling whether one is in this store's history.

use std::hash::Hasher;

use vatkeep_wire::{Incarnation, KernelId, Mark};

use super::{History, HistoryStep};
use crate::{
    secrets::{NONCE, NONCE_BITS, Purpose, Secrets, VOUCHER},
    state::Given,
};

/// What a mark that a peer handed back says about our store.
pub(super) enum MarkCheck {
    InHistory,
    Forged,
    OutsideHistory,
}

impl History {
    /// The mark of a record of this boot, for the peer that has `branch`. Its nonce and its peer are folded into its two numbers, and its
    /// proof is as every release has made it, so a store that still runs an earlier one can tell that it is true.
    pub(crate) fn mark(&self, branch: u64, (position, nonce): (u64, u32)) -> Mark {
        let position = position << NONCE_BITS | u64::from(nonce);
        Mark {
            branch,
            position,
            proof: self.identity.sign_as(self.incarnation(), Purpose::Mark, branch, position),
        }
    }

    /// This boot's branch, as that peer's marks name it.
    pub(crate) fn branch_for(&self, secrets: &Secrets, peer: KernelId) -> u64 {
        let masked = secrets.branches[secrets.branch() as usize].id ^ self.mask(peer);
        secrets.vouched(masked, self.identity.id, self.identity.incarnation)
    }

    fn mask(&self, peer: KernelId) -> u64 {
        let mut hasher = self.identity.signer(Purpose::Mask);
        hasher.write(&peer.0);
        hasher.finish()
    }

    /// Whether that incarnation made the mark, on this store or on one that began from a backup of it.
    pub(super) fn is_mark_of(&self, incarnation: Incarnation, mark: Mark) -> bool {
        mark.proof == self.identity.sign_as(incarnation, Purpose::Mark, mark.branch, mark.position)
    }
}

impl HistoryStep<'_> {
    /// Saves what the peer was given on their last connection.
    pub fn note_given(&mut self, peer: KernelId, given: Given) {
        self.own.db.given.put(peer, given);
    }

    /// The index of the mark's branch, if it is in this history and the mark was made for `peer`.
    fn unmask(&self, peer: KernelId, mark: Mark) -> Option<usize> {
        let id = mark.branch ^ self.own.mask(peer);
        self.secrets.branches.iter().rposition(|branch| (branch.id ^ id) & !VOUCHER == 0)
    }

    pub(super) fn check_mark(&mut self, peer: KernelId, mark: Mark) -> MarkCheck {
        let given = self.peers.given(peer).or(self.own.db.given.get(&peer)).cloned();
        if !self.own.is_mark_of(self.own.identity.incarnation, mark) {
            return MarkCheck::Forged;
        }
        let branches = &self.secrets.branches;
        let is_written = |index: usize, position| {
            position <= branches.get(index + 1).map_or(self.position, |next| next.start)
        };
        let is_in_history = if let Some(index) = self.unmask(peer, mark) {
            let (position, nonce) = (mark.position >> NONCE_BITS, mark.position as u32 & NONCE);
            is_written(index, position) && !given.is_some_and(|given| given.rules_out(position, nonce))
        } else if let Some(index) = branches.iter().rposition(|branch| branch.id == mark.branch) {
            // A peer keeps one that was made before release 0.5 until it is sent another.
            is_written(index, mark.position)
        } else if self.peers.by_id.keys().any(|other| self.unmask(*other, mark).is_some()) {
            return MarkCheck::Forged;
        } else {
            false
        };
        if is_in_history { MarkCheck::InHistory } else { MarkCheck::OutsideHistory }
    }
}
