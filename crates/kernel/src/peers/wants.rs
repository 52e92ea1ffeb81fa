//! Which members the kernel wants a link to.

use vatkeep_wire::KernelId;

use super::{Pair, Peer, Peers};
use crate::{
    History, Want,
    state::{PairId, Standing},
};

impl Peers {
    pub fn has_yet_to_greet(&self, history: &History, peer: KernelId) -> bool {
        history.has_yet_to_greet(peer) || self.canvass.awaits(peer)
    }

    pub fn want(&self, history: &History, peer: KernelId) -> Want {
        if history.members().is_member(peer) { self.want_if_member(history, peer) } else { Want::Nothing }
    }

    pub fn want_if_member(&self, history: &History, peer: KernelId) -> Want {
        if !history.is_running() {
            return if history.awaits(peer) { Want::Owed } else { Want::Nothing };
        }
        let want = |id: PairId| {
            let Pair { row, checks, .. } = &self[id];
            let unanswered = row.awaited > 0 || row.claims > 0 || row.held > 0 || checks.is_waiting();
            let unanswered = unanswered || self.canvass.has_asked(peer, id);
            if row.sent > row.acknowledged || unanswered || row.standing != Standing::Live {
                Want::Owed
            } else if row.imports.rows > 0 || row.exports.rows > 0 || self.canvass.owes_an_answer(id) {
                Want::Table
            } else {
                Want::Nothing
            }
        };
        let least = if self.has_yet_to_greet(history, peer) { Want::Table } else { Want::Nothing };
        self.by_id.get(&peer).into_iter().flat_map(Peer::pairs).map(want).fold(least, Want::max)
    }

    pub fn is_watching(&self, history: &History, peer: KernelId) -> bool {
        let pair = self.live(peer).map(|id| &self[id]);
        history.is_running() && pair.is_some_and(|pair| pair.is_watched && pair.row.imports.rows > 0)
    }
}
