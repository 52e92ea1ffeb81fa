//! A store that is a backup or a copy runs nothing until everyone who might have seen later history has greeted it.
//!
//! That is every member, since the store knows nothing of those that first connected after it was made. Only a
//! member's own greeting counts, and only if it shows no sign of having lost history itself. The way past one that is
//! gone, retired or has lost its disk is a new incarnation.

use vatkeep_wire::KernelId;

use crate::{Kernel, admin::Mode};

/// How long the second round of confirmations may take.
const ROUND_MS: u64 = 1000;

/// The store that this one was copied from may still be running, so a confirmation grows old. The first round shows
/// that everyone can be reached, and suffices only if it took no time. Each later one may take twice as long as the last.
#[derive(Default)]
pub(super) struct Round {
    first_answer_ms: Option<u64>,
    number: u32,
}

impl Kernel {
    /// At a boot that waits already it begins again, since the roster may have grown.
    pub(crate) fn await_confirmation(&mut self) {
        let mut waiting_for = match &self.identity.mode {
            Mode::Fenced { .. } => return,
            Mode::Unconfirmed { waiting_for } => waiting_for.clone(),
            Mode::Running => Vec::new(),
        };
        let tied = self.peers.by_id.iter().filter(|(_, peer)| peer.pairs().next().is_some());
        waiting_for.extend(tied.map(|(id, _)| id));
        waiting_for.extend(self.peers.roster.iter().filter(|peer| self.peers.is_member(**peer)));
        self.set_awaited(waiting_for);
    }

    /// These have joined the roster.
    pub(super) fn await_newcomers(&mut self, newcomers: Vec<KernelId>) {
        if let Mode::Unconfirmed { waiting_for } = &self.identity.mode {
            let newcomers = newcomers.iter().filter(|peer| self.peers.is_member(**peer));
            self.set_awaited(waiting_for.iter().chain(newcomers).copied().collect());
        }
    }

    pub(super) fn note_confirmation(&mut self, peer: KernelId) {
        let Mode::Unconfirmed { waiting_for } = &mut self.identity.mode else { return };
        let (round, now_ms) = (&mut self.peers.round, self.clock.uptime_ms());
        let took_ms = now_ms - *round.first_answer_ms.get_or_insert(now_ms);
        waiting_for.retain(|other| *other != peer);
        if waiting_for.is_empty()
            && took_ms > round.number.checked_sub(1).map_or(0, |doublings| ROUND_MS << doublings)
        {
            // This answer begins the next round, since a member that we cannot dial may be long in coming again.
            *round = Round { first_answer_ms: None, number: round.number + 1 };
            self.await_confirmation();
            self.note_confirmation(peer);
        } else {
            let rest = std::mem::take(waiting_for);
            self.set_awaited(rest);
        }
    }

    fn set_awaited(&mut self, mut waiting_for: Vec<KernelId>) {
        waiting_for.sort_unstable();
        waiting_for.dedup();
        self.set_mode(if waiting_for.is_empty() { Mode::Running } else { Mode::Unconfirmed { waiting_for } });
        self.announce_every_member();
    }
}
