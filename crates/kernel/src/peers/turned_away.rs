//! Telling a pipelined call that its target was turned away for want of room, so that its caller knows to try again.
//!
//! A decider forgets a promise as it rejects it, while the asker's calls to it may still be on their way. Nothing says
//! when the last has come, so the latest few such causes are kept.

use vatkeep_abi::{Code, Rejection};
use vatkeep_wire::Question;

use super::PairStep;
use crate::{
    graph::{target_rejected_as, undeliverable},
    state::PairId,
};

const REMEMBERED: usize = 16_384;

impl PairStep<'_> {
    pub(crate) fn load_turned_away(&mut self) {
        let first = (PairId(0), Question::Result(0));
        self.db.turned_away.keep_resident(&first);
        self.peers.turned_away = self.db.turned_away.keys(&first, usize::MAX, |_| true).into();
    }

    pub(super) fn note_rejection(&mut self, pair: PairId, question: Question, error: &Rejection) {
        let is_cause = |code: &Code| {
            error.code == *code
                || error.code == Code::BadTarget && error.message == target_rejected_as(*code).message
        };
        let Some(code) = [Code::QueueFull, Code::OutboxFull].into_iter().find(is_cause) else { return };
        if self.db.turned_away.put((pair, question), code).is_none() {
            self.peers.turned_away.push_back((pair, question));
        }
        if self.peers.turned_away.len() > REMEMBERED {
            self.peers.turned_away.pop_front().map(|oldest| self.db.turned_away.remove(&oldest));
        }
    }

    /// The error for a call to a promise that is no longer owed.
    pub(super) fn forgotten_target(&mut self, pair: PairId, question: Question) -> Rejection {
        let cause = self.db.turned_away.get(&(pair, question));
        cause.map_or_else(|| undeliverable(Code::BadTarget), |code| target_rejected_as(*code))
    }
}
