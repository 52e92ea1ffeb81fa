//! When a call that met a lost peer is in doubt, although no entry that we know of carried it there.
//!
//! A kernel cannot tell a restart from a disk that was rolled back, and the one peer that could have told it is the
//! one that is lost. So a call that was in any kernel's hands before a boot may have run, in a history that is gone.

use vatkeep_abi::{Code, Effect, Rejection};

use super::PairStep;
use crate::state::{Decider, PromiseId};

pub(crate) fn is_loss(code: Code) -> bool {
    matches!(code, Code::PeerRestarted { state_lost: true } | Code::PeerRetired)
}

impl PairStep<'_> {
    /// The store may have gone back in time, so a lost history may have met an incarnation that this one has only heard of.
    /// What has left cannot be [readdressed](super::readdress), so a store that other copies vouch for is spared this.
    pub(crate) fn doubt_rumours(&mut self) {
        let rumoured = self.peers.by_id.values().flat_map(|peer| &peer.rumoured);
        for id in Vec::from_iter(rumoured.copied()) {
            let sent = self.peers[id].row.sent;
            if self.peers[id].row.left < sent {
                self.pair_mut(id).row.left = sent;
            }
        }
    }

    /// The peer may have passed the call on before, if an earlier connection carried it too.
    pub(super) fn doubt_answer(&mut self, id: PromiseId, mut error: Rejection) -> Rejection {
        if let Some(&Decider::Peer { pair, entry: entry @ 1.., .. }) = self.graph.decider(id)
            && entry <= self.peers[pair].row.left
            && is_loss(error.code)
            && error.effect == Effect::DidNotRun
        {
            error.effect = Effect::InDoubt;
        }
        error
    }
}
