//! Reservations: of a copied store and its original, only one gives marks to the members.
//!
//! A mark cannot be taken back. If the copy gave one member its mark, and its original gave another a newer one, each
//! would be fenced. So the copy first *reserves* every member: it opens a link and gives no mark, and the member then
//! links with no other store of that kernel. What the member's hello showed is therefore final. A copy that is fenced by one of
//! those hellos, or cannot reserve everyone in time, releases them, and has left no trace. Before it troubles the others again, it
//! reserves the *holdouts*.
//!
//! One member, the *arbiter*, decides: the copy gives the others their marks only once that one has saved its own. So the arbiter is
//! reserved only while the connection lasts, and the others until the original has won an [appeal](crate::appeal) to it.

use vatkeep_kernel::LinkError;
use vatkeep_link::{ConnId, Greeting, Message};
use vatkeep_wire::{Contest, Hello, KernelId};

use crate::{Closing, Engine, sessions::Session};

/// How long a copy's first try may keep its original from the members. Each later one may take twice as long.
const TRY_US: u64 = 5_000_000;
const MOST_DOUBLINGS: u32 = 4;

/// The copy's side.
#[derive(Clone, Copy)]
pub(crate) enum Reserving {
    NotYet,
    Until {
        at_us: u64,
        tries: u32,
    },
    /// Only the arbiter is given a mark.
    Deciding,
    Done,
}

impl Reserving {
    pub fn ends_at_us(self) -> Option<u64> {
        if let Self::Until { at_us, .. } = self { Some(at_us) } else { None }
    }
}

impl Engine {
    /// A probe changes nothing, so it always passes. A copy may take up a reservation that has lost its connection.
    pub(crate) fn check_reservation(&mut self, conn: ConnId, theirs: &Greeting) -> Result<(), Closing> {
        let Session { peer, arbiter, .. } = self.sessions[&conn];
        let ours = self.kernel.greet(peer);
        let contest = self.kernel.history().contest(peer, theirs.serial.boot, ours, theirs.hello);
        let Some(contest) = contest.filter(|_| !theirs.hello.probe && !ours.probe) else { return Ok(()) };
        if self.peers[&peer].live.is_none_or(|live| self.sessions[&live].arbiter.is_none()) {
            if arbiter.is_some() || contest.arbiter == self.id {
                return Ok(());
            }
            self.unsealed.push((conn, Message::Contested(contest)));
        }
        Err(Closing::Reserved)
    }

    /// The connection has become the peer's live one.
    pub(crate) fn grant_reservation(&mut self, conn: ConnId, ours: Hello, theirs: &Greeting) {
        if let Session { peer, arbiter: Some(arbiter), .. } = self.sessions[&conn] {
            self.kernel.open_contest(peer, Contest { id: theirs.serial.boot, arbiter }, [ours, theirs.hello]);
            self.unsealed.push((conn, Message::Reserved));
        }
    }

    /// What goes before our greeting, if this store has yet to bind the peer.
    pub(crate) fn ask_for_reservation(&mut self, peer: KernelId) -> Option<Message> {
        let history = self.kernel.history();
        history.unbound().filter(|unbound| unbound.contains(&peer))?;
        self.arbiter = self.arbiter.or_else(|| history.arbiter());
        Some(Message::Reserve { arbiter: self.arbiter? })
    }

    /// What goes before our goodbye, if the peer is reserved and this store has not begun to bind, or is fenced.
    pub(crate) fn release_reservation(&self, conn: ConnId) -> Option<Message> {
        let Session { peer, is_reserved, .. } = self.sessions[&conn];
        (is_reserved && (self.is_reserving() || !self.kernel.history().would_connect(peer)))
            .then_some(Message::Release { contest: self.serial.boot })
    }

    fn has_reserved(&self, peer: KernelId) -> bool {
        let session = self.peers.get(&peer).and_then(|state| self.sessions.get(&state.live?));
        session.is_some_and(|session| session.is_reserved)
    }

    pub(crate) fn advance_reserving(&mut self) {
        let Some(unbound) = self.kernel.history().unbound() else {
            if matches!(self.reserving, Reserving::Until { .. } | Reserving::Deciding) {
                self.reserving = Reserving::NotYet;
                self.give_marks();
            }
            return;
        };
        let holdouts = Vec::from_iter(unbound.iter().copied().filter(|peer| !self.has_reserved(*peer)));
        let tries = match self.reserving {
            Reserving::NotYet => 0,
            Reserving::Until { tries, .. } if holdouts.is_empty() => {
                if self.kernel.set_holdouts(None).is_none() {
                    self.reserving = Reserving::Deciding;
                    return self.give_marks();
                }
                self.hang_up(|session| !session.is_reserved);
                tries
            }
            Reserving::Until { at_us, tries } if at_us <= self.now_us => {
                self.kernel.set_holdouts(Some(holdouts));
                self.hang_up(|session| session.is_reserved);
                MOST_DOUBLINGS.min(tries + 1)
            }
            Reserving::Deciding if self.arbiter.is_none_or(|arbiter| !unbound.contains(&arbiter)) => {
                self.reserving = Reserving::Done;
                return self.give_marks();
            }
            Reserving::Until { .. } | Reserving::Deciding | Reserving::Done => return,
        };
        self.reserving = Reserving::Until { at_us: self.now_us + (TRY_US << tries), tries };
    }

    fn hang_up(&mut self, is_chosen: fn(&Session) -> bool) {
        for conn in Vec::from_iter(self.peers.values().filter_map(|state| state.live)) {
            if is_chosen(&self.sessions[&conn]) {
                self.refuse(conn, Closing::Kernel(LinkError::Probe));
            }
        }
    }

    pub(crate) fn may_bind(&self, peer: KernelId) -> bool {
        if matches!(self.reserving, Reserving::Deciding) {
            self.arbiter == Some(peer)
        } else {
            !self.is_reserving()
        }
    }

    fn is_reserving(&self) -> bool {
        match self.reserving {
            Reserving::NotYet => self.kernel.history().unbound().is_some(),
            Reserving::Until { .. } => true,
            Reserving::Deciding | Reserving::Done => false,
        }
    }
}
