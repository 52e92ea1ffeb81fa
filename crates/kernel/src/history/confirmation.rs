//! A store that is a backup or a copy runs nothing until everyone who might have seen later history has greeted it.
//!
//! That is every member, since the store knows nothing of those that first connected after it was made. Only a
//! member's own greeting counts, and only if it shows no sign of having lost history itself. The way past one that is
//! gone, retired or has lost its disk is a new incarnation.
//!
//! The store first probes, which changes nothing, so that an old copy harms no one. It then *binds* each member: it opens
//! a link, takes nothing, and waits until the member has saved a mark of this boot. From then on that member fences the
//! store that this one was copied from. A member that is fenced, or has yet to finish probing, opens no link.
//! The engine lets out no such mark until it has reserved every member, and then binds the [arbiter](History::arbiter) first.

use vatkeep_wire::{Hello, Incarnation, KernelId};

use super::{History, HistoryStep};
use crate::{admin::Mode, mail::ToKernel};

/// How long the second round of confirmations may take.
const ROUND_MS: u64 = 1000;

/// The store that this one was copied from may still be running, so a confirmation grows old. The first round shows
/// that everyone can be reached, and suffices only if it took no time. Each later one may take twice as long as the last.
#[derive(Default)]
pub(super) struct Round {
    first_answer_ms: Option<u64>,
    number: u32,
    is_binding: bool,
    holdouts: Option<Vec<KernelId>>,
}

impl History {
    /// Whether its hellos open no link.
    pub fn only_probes(&self) -> bool {
        match self.identity.mode {
            Mode::Running => false,
            Mode::Unconfirmed { .. } => !self.round.is_binding,
            Mode::Fenced { .. } => true,
        }
    }

    /// The members that have yet to be bound, once the probing is over.
    pub fn unbound(&self) -> Option<&[KernelId]> {
        let Mode::Unconfirmed { waiting_for } = &self.identity.mode else { return None };
        self.round.is_binding.then(|| &self.round.holdouts.as_ref().unwrap_or(waiting_for)[..])
    }

    /// Whether the store needs the member now, to be confirmed.
    pub(crate) fn awaits(&self, peer: KernelId) -> bool {
        let Mode::Unconfirmed { waiting_for } = &self.identity.mode else { return false };
        self.unbound().unwrap_or(waiting_for).contains(&peer)
    }

    pub(crate) fn mode(&self) -> Mode {
        self.unbound()
            .map_or(self.identity.mode.clone(), |unbound| Mode::Unconfirmed { waiting_for: unbound.into() })
    }
}

impl HistoryStep<'_> {
    /// At a boot that waits already it begins again, since the roster may have grown.
    pub(super) fn await_confirmation(&mut self) {
        let mut waiting_for = match &self.own.identity.mode {
            Mode::Fenced { .. } => return,
            Mode::Unconfirmed { waiting_for } => waiting_for.clone(),
            Mode::Running => Vec::new(),
        };
        let tied = self.peers.by_id.iter().filter(|(_, peer)| peer.pairs().next().is_some());
        waiting_for.extend(tied.map(|(id, _)| id));
        waiting_for.extend(self.own.members.current());
        self.set_awaited(waiting_for);
    }

    /// These have joined the roster.
    pub(super) fn await_newcomers(&mut self, newcomers: &[KernelId]) {
        if let Mode::Unconfirmed { waiting_for } = &self.own.identity.mode {
            let newcomers = newcomers.iter().filter(|peer| self.own.members.is_member(**peer));
            self.set_awaited(waiting_for.iter().chain(newcomers).copied().collect());
        }
    }

    /// Counts a hello that has been checked. Returns whether a link may follow.
    pub fn weigh_hello(&mut self, peer: KernelId, ours: Hello, theirs: Hello) -> bool {
        // A later incarnation than we know has lost whatever the earlier one saw of us.
        if !self.own.is_running() && ![Incarnation(0), theirs.incarnation].contains(&ours.knows) {
            return false;
        }
        if ours.probe {
            self.note_probe(peer);
            return false;
        }
        let branch = self.own.branch_for(self.secrets, peer);
        if theirs.knows == ours.incarnation && theirs.mark.is_some_and(|mark| mark.branch == branch) {
            self.strike_off(peer);
        }
        !theirs.probe
    }

    /// The member has shown that it is still the incarnation which this store knew to have retired us. Every later
    /// history refuses that one too, so it has seen none, and need not be bound.
    pub(super) fn excuse(&mut self, peer: KernelId) {
        if self.own.only_probes() { self.note_probe(peer) } else { self.strike_off(peer) }
    }

    fn note_probe(&mut self, peer: KernelId) {
        let Mode::Unconfirmed { waiting_for } = &self.own.identity.mode else { return };
        let (round, now_ms) = (&mut self.own.round, self.clock.uptime_ms());
        let took_ms = now_ms - *round.first_answer_ms.get_or_insert(now_ms);
        if *waiting_for != [peer] {
            return self.strike_off(peer);
        }
        let is_fresh = took_ms <= round.number.checked_sub(1).map_or(0, |doublings| ROUND_MS << doublings);
        *round =
            Round { first_answer_ms: None, number: round.number + 1, is_binding: is_fresh, holdouts: None };
        self.await_confirmation();
        if !is_fresh {
            // This answer begins the next round, since a member that we cannot dial may be long in coming again.
            self.note_probe(peer);
        }
    }

    /// The peer has answered a probe or, once we are binding, has saved a mark of this boot.
    pub fn strike_off(&mut self, peer: KernelId) {
        self.own.round.holdouts.iter_mut().for_each(|holdouts| holdouts.retain(|other| *other != peer));
        if let Mode::Unconfirmed { waiting_for } = &self.own.identity.mode {
            self.set_awaited(waiting_for.iter().copied().filter(|other| *other != peer).collect());
        }
    }

    pub fn set_holdouts(&mut self, holdouts: Option<Vec<KernelId>>) -> Option<Vec<KernelId>> {
        self.mail.kernel.push_back(ToKernel::NewMode);
        std::mem::replace(&mut self.own.round.holdouts, holdouts)
    }

    fn set_awaited(&mut self, mut waiting_for: Vec<KernelId>) {
        waiting_for.sort_unstable();
        waiting_for.dedup();
        self.set_mode(if waiting_for.is_empty() { Mode::Running } else { Mode::Unconfirmed { waiting_for } });
    }
}
