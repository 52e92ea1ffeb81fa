//! The order of this kernel's incarnations, and what it does when a peer knows a later one than its own.
//!
//! An incarnation's number comes from the wall clock, so one begun on a machine that knew nothing of the last may be too
//! low. A peer that had met the other before this one began shows that by two spans, with no wall clock, and this one
//! then takes a higher number. In any other case it is the earlier one, and stops.

use std::collections::BTreeSet;

use vatkeep_abi::Time;
use vatkeep_wire::{Hello, Incarnation, KernelId, Mark};

use crate::{Kernel, LinkError, Start, admin::Mode, secrets::Secrets};

/// A peer's word raises our number no further than this, so that no lie can use up the rest.
const HIGHEST_BELIEVED: Incarnation = Incarnation(1 << 62);
/// Two machines with slow clocks may begin from one backup, and should not both take the next number.
const SPREAD: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct Succession {
    /// This boot began the incarnation.
    pub has_begun: bool,
    has_taken_one_word: bool,
    /// Peers that have said, since boot, that this incarnation has ended.
    pub superseded_by: BTreeSet<KernelId>,
    /// Members that are dialled until they have answered once.
    pub ungreeted: BTreeSet<KernelId>,
}

pub(crate) fn incarnation_after(earlier: Incarnation, wall: Time, secrets: &mut Secrets) -> Incarnation {
    let least = if earlier.0 < wall.0 { wall.0 } else { earlier.0.saturating_add(secrets.random() % SPREAD) };
    Incarnation(least.saturating_add(1))
}

impl Kernel {
    /// Has a new incarnation dial every member, so that it learns soon if its number is too low.
    pub fn greet_every_member(&mut self) {
        self.peers.succession.ungreeted = self.peers.roster.iter().copied().collect();
        self.peers.announced.extend(&self.peers.roster);
    }

    pub fn has_yet_to_greet(&self, peer: KernelId) -> bool {
        self.peers.succession.ungreeted.contains(&peer)
    }

    /// At least how long we have known the peer's latest incarnation.
    pub fn known_ms(&mut self, peer: KernelId) -> u64 {
        // One that was met before format 3 has no row.
        self.db.met.get(&peer).map_or(self.clock.since_boot_ms(), |met| self.clock.ms_since(*met))
    }

    /// A peer says that our incarnation has ended. We believe it if it shows a mark that the later one made with our
    /// key, or, since the key may have been replaced, if a second peer agrees. That fence is not saved.
    pub(super) fn hear_of_successor(&mut self, peer: KernelId, theirs: Hello, known_ms: u64) -> LinkError {
        let later = theirs.knows;
        if !self.peers.succession.superseded_by.insert(peer) {
            return LinkError::Superseded(later);
        }
        let is_ours = |mark: Mark| mark.branch == self.secrets.vouched(mark.branch, self.identity.id, later);
        let is_proved = theirs.mark.is_some_and(is_ours) || self.peers.succession.superseded_by.len() > 1;
        if later < HIGHEST_BELIEVED {
            if self.db.successor.get(&0).is_none_or(|heard| *heard < later) {
                self.db.successor.put(0, later);
            }
            let has_ties = self.peers.pairs.iter().any(|pair| !pair.has_ended());
            let succession = &mut self.peers.succession;
            // One peer's word will do, once, while there is no tie for a new number to break.
            if succession.has_begun
                && known_ms > self.clock.since_boot_ms()
                && (is_proved || !has_ties && !std::mem::replace(&mut succession.has_taken_one_word, true))
            {
                self.renumber(peer, later);
                return LinkError::Stale;
            }
        }
        self.alarm(format!(
            "peer {peer} knows incarnation {later} of this kernel, and refuses this store's earlier one, {}; \
             bring the newer store or start a new incarnation",
            self.identity.incarnation
        ));
        if is_proved {
            self.identity.mode = Mode::Fenced { by: peer };
            self.fence(peer);
        }
        LinkError::Superseded(later)
    }

    fn renumber(&mut self, peer: KernelId, after: Incarnation) {
        for other in Vec::from_iter(self.peers.by_id.keys().copied()) {
            self.close_link(other, LinkError::Stale);
        }
        let was = self.identity.incarnation;
        self.identity.incarnation = incarnation_after(after, self.wall(), &mut self.secrets);
        self.peers.succession.superseded_by.clear();
        self.start(Start::NewIncarnation { after });
        self.greet_every_member();
        self.alarm(format!(
            "incarnation {was} is now {}: peer {peer} knew an earlier one with a higher number, so one machine's clock \
             was wrong; export again any reference that was exported since this start",
            self.identity.incarnation
        ));
    }
}
