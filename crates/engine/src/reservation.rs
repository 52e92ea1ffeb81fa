//! Reservations: a copied store gives its first marks to all of its members, or to none.
//!
//! A mark cannot be taken back. If the copy gave one member its mark, and its original gave another a newer one, each
//! would be fenced. So the copy first *reserves* every member: it opens a link and gives no mark, and the member then
//! links with no other store of that kernel. What the member's hello showed is therefore final. A copy that is fenced by one of
//! those hellos, or cannot reserve everyone in time, says goodbye, and has left no trace. Before it troubles the others again, it
//! reserves the *holdouts*.

use vatkeep_kernel::LinkError;
use vatkeep_link::{ConnId, Greeting, Message};
use vatkeep_wire::{Hello, KernelId, Mark, Protocol};

use crate::{
    Closing, Engine,
    sessions::{Peer, Session},
};

/// How long a copy's first try may keep its original from the members. Each later one may take twice as long.
const TRY_US: u64 = 5_000_000;
const MOST_DOUBLINGS: u32 = 4;
/// How long a reservation outlasts a connection that was lost, since the copy may have given others their marks.
const GRACE_US: u64 = 30_000_000;

/// The copy's side.
#[derive(Clone, Copy)]
pub(crate) enum Reserving {
    NotYet,
    Until { at_us: u64, tries: u32 },
    Done,
}

impl Reserving {
    pub fn ends_at_us(self) -> Option<u64> {
        if let Self::Until { at_us, .. } = self { Some(at_us) } else { None }
    }
}

/// A member's side.
pub(crate) struct Reservation {
    /// The start of the peer that made it.
    boot: u64,
    /// That of the peer's mark which we had saved by then.
    saved_branch: Option<u64>,
    lost_at_us: Option<u64>,
}

impl Peer {
    /// A probe changes nothing, so it always passes. A copy may take up a reservation that has lost its connection.
    pub(crate) fn is_reserved_against(&self, now_us: u64, theirs: &Greeting, is_copy: bool) -> bool {
        let bars = |held: &Reservation| {
            held.boot != theirs.serial.boot
                && held.lost_at_us.is_none_or(|at_us| !is_copy && now_us < at_us + GRACE_US)
        };
        !theirs.hello.probe && self.reservation.as_ref().is_some_and(bars)
    }

    pub(crate) fn note_link_lost(&mut self, now_us: u64) {
        self.reservation.iter_mut().for_each(|held| held.lost_at_us = Some(now_us));
    }

    /// An acknowledgement's mark shows whether an earlier connection has bound us already.
    pub(crate) fn note_acknowledgement(&mut self, mark: Mark) {
        self.reservation.take_if(|held| held.saved_branch == Some(mark.branch));
    }
}

impl Engine {
    /// The connection has become the peer's live one.
    pub(crate) fn grant_reservation(&mut self, conn: ConnId, ours: Hello, theirs: &Greeting) {
        let session = &self.sessions[&conn];
        let saved_branch = ours.mark.map(|mark| mark.branch);
        let held = Reservation { boot: theirs.serial.boot, saved_branch, lost_at_us: None };
        self.peers[&session.peer].reservation = session.is_from_copy.then_some(held);
        self.unsealed.extend(session.is_from_copy.then_some((conn, Message::Reserved)));
    }

    /// A member of release 0.5 is never asked. It keeps a new link from other stores for a second.
    fn has_reserved(&self, peer: KernelId) -> bool {
        let session = self.peers.get(&peer).and_then(|state| self.sessions.get(&state.live?));
        session.is_some_and(|session| session.is_reserved || session.link.protocol() == Protocol::V2)
    }

    pub(crate) fn advance_reserving(&mut self) {
        let Some(unbound) = self.kernel.history().unbound() else {
            if self.reserving.ends_at_us().is_some() {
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
                    self.reserving = Reserving::Done;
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
            Reserving::Until { .. } | Reserving::Done => return,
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

    pub(crate) fn is_reserving(&self) -> bool {
        match self.reserving {
            Reserving::NotYet => self.kernel.history().unbound().is_some(),
            Reserving::Until { .. } => true,
            Reserving::Done => false,
        }
    }
}
