//! Which connection a pair keeps. A peer has at most one live connection, and at most one of our dials in handshake.
//!
//! The dialler greets first. A greeting on an accepted connection replaces whatever we had, since the peer dials
//! only when it has nothing, with three exceptions. When dials cross, the one made by the lower ID wins. A
//! greeting older than the live connection's, from the same start of the peer, was overtaken and is refused. And one
//! from another start is refused while a copied store has a [reservation](crate::reservation).

use vatkeep_kernel::{LinkError, Want};
use vatkeep_link::{ConnId, Greeting, Link, Message};
use vatkeep_wire::{Hello, KernelId, Protocol};

use crate::{
    Action, Closing, Engine, Side,
    sessions::{Peer, Session, Stage},
};

/// Connections from one peer that are not live. The oldest makes way.
const MAX_SPARE_CONNECTIONS: usize = 8;

impl Engine {
    /// A connection has been made and the peer has proved who it is and agreed on `protocol`. With `None`, close
    /// it: it is not needed. Nothing is read from a peer that was retired.
    pub fn opened(&mut self, peer: KernelId, side: Side, protocol: Protocol) -> Option<ConnId> {
        let refusal = self.kernel.history().refusal_of_retired(peer).filter(|_| side == Side::Accepted);
        if !self.roster.contains(&peer) && refusal.is_none() {
            return None;
        }
        self.close_excused(peer);
        let links = self.options.links.among(self.known_peers().count());
        let state = self
            .peers
            .entry(peer)
            .or_insert(Peer { is_only_mustered: side == Side::Dialled, ..Peer::default() });
        if side == Side::Dialled && (state.live.is_some() || state.dialled.is_some()) {
            return None;
        }
        self.last_conn += 1;
        let conn = ConnId(self.last_conn);
        state.conns.push(conn);
        let mut spare = state.conns.iter().filter(|&&other| Some(other) != state.live);
        let oldest = spare.next().copied().filter(|_| spare.count() >= MAX_SPARE_CONNECTIONS);
        let link = Link::new(self.now_us, links, protocol);
        let stage = match side {
            Side::Accepted => Stage::Accepted,
            Side::Dialled => {
                state.dialled = Some(conn);
                self.dialler.engage(peer);
                self.kernel.set_dialled(peer, true);
                self.muster.iter_mut().for_each(|muster| muster.note_dial(peer, true));
                // A muster opens no link to the many members that the kernel has no business with.
                let only_asks = self.kernel.want(peer) == Want::Nothing
                    && self.kernel.history().is_running()
                    && !self.appeals_to(peer);
                let window_bytes = if only_asks { 0 } else { link.base_window_bytes() };
                let ours = self.greet(conn, peer, window_bytes, only_asks);
                if only_asks { Stage::Asked } else { Stage::Dialled(ours) }
            }
        };
        self.sessions.insert(conn, Session::new(peer, link, stage));
        if let Some(refusal) = refusal {
            self.refuse(conn, Closing::Kernel(refusal));
        }
        self.touch(conn);
        if let Some(oldest) = oldest {
            self.close(oldest, Closing::Replaced);
        }
        Some(conn)
    }

    /// Whether anything is at stake with the peer.
    pub fn wants(&self, peer: KernelId) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.want != Want::Nothing)
    }

    /// Whether the kernel would take a link to the peer, and has no connection with it.
    pub fn could_link_to(&self, peer: KernelId) -> bool {
        let has_none = self.peers.get(&peer).is_none_or(|state| state.conns.is_empty());
        has_none && self.kernel.history().would_connect(peer)
    }

    pub fn dial_failed(&mut self, peer: KernelId, why: String) {
        if let Some(muster) = &mut self.muster {
            muster.note_dial(peer, false);
            muster.note_end(self.now_us, peer, false);
        }
        let state = self.peers.entry(peer).or_default();
        if state.live.is_none() && state.dialled.is_none() {
            state.last_error = Some(why);
            self.dialler.retry(self.now_us, peer, false);
        }
    }

    pub(crate) fn dial_due(&mut self) {
        while let Some(due) = self.dialler.next_due(self.now_us) {
            self.counters.dials += 1;
            self.actions.push_back(Action::Dial(due.peer));
            if due.gives_up {
                self.counters.give_ups += 1;
                self.actions.push_back(Action::GaveUp(due.peer));
            }
        }
        while let Some(member) = self.next_to_ask() {
            self.counters.dials += 1;
            self.actions.push_back(Action::Dial(member));
        }
    }

    fn greet(&mut self, conn: ConnId, peer: KernelId, window_bytes: u64, only_asks: bool) -> Hello {
        let mut hello = self.kernel_mut().greet(peer);
        hello.probe |= only_asks;
        self.serial.number += 1;
        let greeting = Greeting { hello, serial: self.serial, window_bytes };
        let first = self.ask_for_reservation(peer).or_else(|| self.claim_win(peer));
        self.unsealed.extend(first.map(|message| (conn, message)));
        self.unsealed.push((conn, Message::Greeting(greeting)));
        hello
    }

    pub(crate) fn take_greeting(&mut self, conn: ConnId, theirs: Greeting) -> Result<(), Closing> {
        let Session { peer, stage, .. } = self.sessions[&conn];
        if let (Some(muster), Stage::Asked | Stage::Dialled(_)) = (&mut self.muster, stage) {
            muster.note_end(self.now_us, peer, true);
        }
        if !matches!(stage, Stage::Asked)
            && let Err(why) = self.check_reservation(conn, &theirs)
        {
            // A store that has been rolled back must still find that out.
            if matches!(stage, Stage::Accepted) {
                self.greet(conn, peer, self.sessions[&conn].link.base_window_bytes(), true);
            }
            return Err(why);
        }
        let ours = match stage {
            Stage::Dialled(ours) => ours,
            Stage::Asked => {
                let verdict = self.kernel_mut().judge_hello(peer, theirs.hello);
                self.note_answer(peer, &theirs, verdict.map(drop))?;
                return Err(Closing::Mustered);
            }
            _ if self.loses(peer, &theirs) => {
                self.counters.dials_crossed += 1;
                return Err(Closing::Replaced);
            }
            // The greeting goes out even if the kernel refuses: it is how a rolled-back peer finds that out.
            _ => self.greet(conn, peer, self.sessions[&conn].link.base_window_bytes(), false),
        };
        let verdict = self.kernel_mut().connect(peer, ours, theirs.hello);
        self.note_answer(peer, &theirs, verdict)?;

        let state = self.peers.get_mut(&peer).expect("made by `opened`");
        let replaced = [state.live.replace(conn), state.dialled.take().filter(|&dialled| dialled != conn)];
        (state.last_error, state.was_late_to_greet) = (None, false);
        self.dialler.connected(peer);
        let session = self.sessions.get_mut(&conn).expect("read above");
        let had_received = if theirs.hello.knows == ours.incarnation { theirs.hello.received } else { 0 };
        session.stage = Stage::Live { serial: theirs.serial, since_us: self.now_us, had_received };
        for other in replaced.into_iter().flatten() {
            self.close(other, Closing::Replaced);
        }
        self.grant_reservation(conn, ours, &theirs);
        self.counters.handshakes += 1;
        self.actions.push_back(Action::Connected(conn, peer));
        Ok(())
    }

    /// A store that is fenced or unconfirmed, or whose incarnation has ended, does not speak for its member.
    fn note_answer(
        &mut self,
        peer: KernelId,
        theirs: &Greeting,
        verdict: Result<(), LinkError>,
    ) -> Result<(), Closing> {
        if let Some(muster) = &mut self.muster
            && (!theirs.hello.probe || theirs.only_asks())
            && !matches!(verdict, Err(LinkError::EndedIncarnation { .. }))
        {
            muster.strike_off(peer);
        }
        self.read_want(peer);
        verdict.map_err(Closing::Kernel)
    }

    fn loses(&self, peer: KernelId, theirs: &Greeting) -> bool {
        let state = &self.peers[&peer];
        let keeps_live = state.live.is_some_and(|live| match self.sessions[&live].stage {
            Stage::Live { serial, .. } if serial.boot == theirs.serial.boot => {
                serial.number > theirs.serial.number
            }
            _ => false,
        });
        let wants_link = |conn: ConnId| !matches!(self.sessions[&conn].stage, Stage::Asked);
        keeps_live || (state.dialled.is_some_and(wants_link) && self.id < peer)
    }

    /// Stops taking input from a connection, and closes it once our reason has passed the gate.
    pub(crate) fn refuse(&mut self, conn: ConnId, why: Closing) {
        if matches!(why, Closing::Violation(_) | Closing::Kernel(LinkError::Violation(_))) {
            self.counters.violations += 1;
        }
        self.detach(conn, &why);
        let last = match why {
            Closing::Kernel(LinkError::Retired(retirement)) => Message::Retired(retirement),
            _ => Message::Goodbye(why.to_string()),
        };
        self.unsealed.extend(self.release_reservation(conn).map(|message| (conn, message)));
        self.unsealed.push((conn, last));
        let session = self.sessions.get_mut(&conn).expect("callers hold an open connection");
        session.stage = Stage::Refused;
        session.refusal = Some(why);
        self.is_ready = true;
    }
}
