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
