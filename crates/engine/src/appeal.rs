//! Appeals: how an original gets back a member that a copy has [reserved](crate::reservation) and then left.
//!
//! It makes a new link with the contest's arbiter. If the copy has won there, that fences it. Otherwise the arbiter saves a mark that
//! the copy lacks, so the copy has given no marks and never will, and the member can be released. While the arbiter is away, only
//! an operator can say that the copy has gone.

use vatkeep_kernel::{
    Request,
    admin::{AdminError, Command},
};
use vatkeep_link::{ConnId, Message};
use vatkeep_wire::{Ack, Contest, KernelId};

use crate::{
    Closing, Engine,
    sessions::{Session, Stage},
};

/// A member that lies can cost us our link with another no more often than this.
const APPEAL_GAP_US: u64 = 10_000_000;

pub(crate) struct Appeal {
    contest: Contest,
    began_us: u64,
    /// The marks on this connection, and on earlier ones, may be older than the copy.
    last_conn: u64,
    is_won: bool,
}

impl Engine {
    pub(crate) fn appeal(&mut self, member: KernelId, contest: Contest) {
        let arbiter = contest.arbiter;
        self.peers[&member].last_error = Some(format!(
            "a copy of this store has reserved it, until member {arbiter} is reached; see `vatkeep peer release`"
        ));
        let stands = |last: &Appeal| last.contest == contest || self.now_us < last.began_us + APPEAL_GAP_US;
        if self.appeals.get(&member).is_some_and(stands) || !self.kernel.history().is_running() {
            return;
        }
        let appeal = Appeal { contest, began_us: self.now_us, last_conn: self.last_conn, is_won: false };
        let dropped = self.appeals.insert(member, appeal).map(|last| last.contest.arbiter);
        for conn in self.peers.get(&arbiter).map(|state| state.conns.clone()).unwrap_or_default() {
            self.close(conn, Closing::Replaced);
        }
        for peer in dropped.into_iter().chain([arbiter]) {
            if self.roster.contains(&peer) {
                self.read_want(peer);
            }
        }
    }

    /// Carries out a [`Command::ReleasePeer`], and lets any other request pass.
    pub(crate) fn take_any_release(&mut self, request: &Request) -> Result<(), AdminError> {
        match request {
            Request::By(by) => return self.take_any_release(&by.1),
            Request::Admin(command) if let Command::ReleasePeer { peer } = **command => {
                let appeal = self.appeals.get_mut(&peer).filter(|_| self.roster.contains(&peer));
                let none =
                    || AdminError("that peer has not said that a copy of this store has reserved it".into());
                appeal.ok_or_else(none)?.is_won = true;
                self.read_want(peer);
                self.dialler.schedule(peer, Some(self.now_us));
            }
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn appeals_to(&self, peer: KernelId) -> bool {
        self.appeals.values().any(|appeal| appeal.contest.arbiter == peer && !appeal.is_won)
            && self.kernel.history().would_connect(peer)
    }

    /// With an entry of this connection, the peer has saved that batch's mark.
    pub(crate) fn weigh_acknowledgement(&mut self, conn: ConnId, ack: Ack) {
        if let Session { peer, stage: Stage::Live { had_received, .. }, .. } = self.sessions[&conn]
            && ack.received > had_received
            && self.appeals_to(peer)
        {
            for appeal in self.appeals.values_mut() {
                appeal.is_won |= appeal.contest.arbiter == peer && conn.0 > appeal.last_conn;
            }
            self.read_want(peer);
        }
    }

    /// What goes before our greeting, if we have won the member's contest or have retired its arbiter.
    pub(crate) fn claim_win(&self, member: KernelId) -> Option<Message> {
        let Appeal { contest, is_won, .. } = self.appeals.get(&member)?;
        (*is_won || self.kernel.history().refusal_of_retired(contest.arbiter).is_some())
            .then_some(Message::Release { contest: contest.id })
    }
}
