//! Open connections: their bytes, their ticks and their ends.
//!
//! The kernel is connected to a peer exactly while [`Peer::live`] is set, and only that connection's frames reach it.

use vatkeep_kernel::{LinkError, Want};
use vatkeep_link::{ConnId, Event, Expired, Interest, Link, Serial};
use vatkeep_wire::{Ack, Hello, KernelId, Retirement};

use crate::{Action, Closing, Engine};

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    /// Waiting for the dialler's greeting.
    Accepted,
    /// Waiting for the answer to this greeting.
    Dialled(Hello),
    /// Waiting for the answer to a probe, which no link will follow.
    Asked,
    Live {
        serial: Serial,
        since_us: u64,
        /// How much of our stream the peer had by then.
        had_received: u64,
    },
    /// Waiting for our goodbye to pass the gate.
    Refused,
}

pub(crate) struct Session {
    pub peer: KernelId,
    pub link: Link,
    pub stage: Stage,
    pub refusal: Option<Closing>,
    /// The kernel wants a new handshake. That waits until the next seal has offered a batch, whose mark the peer may lack.
    pub is_hanging_up: bool,
    /// That of the reservation which the peer has asked for.
    pub arbiter: Option<KernelId>,
    /// The peer has granted ours.
    pub is_reserved: bool,
    /// It waits while [marks are withheld](Engine::withholds_marks).
    pub held_ack: Option<Ack>,
    /// It is in [`Engine::visits`].
    pub is_listed: bool,
    /// It is counted in [`Engine::backlogged`].
    pub has_backlog: bool,
    /// The last entry that was read from the outbox, if it was since the last tick.
    pub last_read: Option<u64>,
    /// Entries that only tidy the peer's tables wait for one that matters, or for the next tick.
    pub holds_tidying: bool,
    /// The driver has been told of the bytes in `link.outbound()`.
    is_announced: bool,
}

impl Session {
    pub fn new(peer: KernelId, link: Link, stage: Stage) -> Self {
        Self {
            peer,
            link,
            stage,
            refusal: None,
            is_hanging_up: false,
            arbiter: None,
            is_reserved: false,
            held_ack: None,
            is_listed: false,
            has_backlog: false,
            last_read: None,
            holds_tidying: false,
            is_announced: false,
        }
    }
}

pub(crate) struct Peer {
    pub want: Want,
    pub is_watched: bool,
    pub live: Option<ConnId>,
    pub dialled: Option<ConnId>,
    /// Every open connection, oldest first.
    pub conns: Vec<ConnId>,
    pub last_error: Option<String>,
    /// The kernel knows of it only from the roster.
    pub is_only_mustered: bool,
    /// Since its last link.
    pub was_late_to_greet: bool,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            want: Want::Nothing,
            is_watched: false,
            live: None,
            dialled: None,
            conns: Vec::new(),
            last_error: None,
            is_only_mustered: false,
            was_late_to_greet: false,
        }
    }
}

impl Engine {
    /// Bytes from the peer, split anywhere. Those for a connection that has closed are ignored.
    pub fn received(&mut self, conn: ConnId, mut bytes: &[u8]) {
        self.counters.bytes_received += bytes.len() as u64;
        if !bytes.is_empty() {
            self.end_excuse(conn);
        }
        while let Some(session) = self.sessions.get_mut(&conn).filter(|session| session.refusal.is_none()) {
            let peer = session.peer;
            let taken = match session.link.receive(self.now_us, &mut bytes) {
                Ok(None) => break,
                Ok(Some(Event::Goodbye(reason))) => return self.take_goodbye(conn, reason),
                Ok(Some(Event::Retired(retirement))) => return self.take_retirement(conn, retirement),
                Ok(Some(Event::Greeting(greeting))) => self.take_greeting(conn, greeting),
                Ok(Some(Event::Reserve { arbiter })) => {
                    session.arbiter = Some(arbiter);
                    Ok(())
                }
                Ok(Some(Event::Contested(contest))) => {
                    self.appeal(peer, contest);
                    Ok(())
                }
                Ok(Some(Event::Release { contest })) => {
                    self.kernel.release_contest(peer, contest);
                    Ok(())
                }
                Ok(Some(Event::Reserved)) => {
                    session.is_reserved = true;
                    Ok(())
                }
                Ok(Some(Event::Ack(ack))) => {
                    session.link.most_bytes_per_s().inspect(|rate| self.kernel.hear_link_rate(peer, *rate));
                    if let Some(rate) = session.link.take_throughput() {
                        self.kernel.hear_line_rate(peer, rate.bytes_per_s, rate.was_full);
                    }
                    let taken = self.kernel.acknowledge(peer, ack).map_err(Closing::Kernel);
                    taken.map(|()| self.weigh_acknowledgement(conn, ack))
                }
                Ok(Some(Event::Batch { .. })) if session.is_hanging_up => Ok(()),
                Ok(Some(Event::Batch { batch, backlog })) => {
                    self.committer.spacing.note_input(self.now_us, batch.count.into());
                    self.committer.spacing.note_backlog(backlog);
                    self.kernel.hear_backlog(peer, backlog);
                    let taken = self.kernel.receive(peer, batch);
                    session.is_hanging_up = taken == Err(LinkError::Probe);
                    if session.is_hanging_up { Ok(()) } else { taken.map_err(Closing::Kernel) }
                }
                Err(violation) => Err(Closing::Violation(violation)),
            };
            match taken {
                Ok(()) => {}
                // The peer has hung up already.
                Err(why @ Closing::Mustered) => self.close(conn, why),
                Err(why) => self.refuse(conn, why),
            }
        }
        self.is_ready = true;
        self.visit(conn);
        self.touch(conn);
    }

    /// Bytes have come from the peer that cannot be decrypted until more have.
    pub fn stirred(&mut self, conn: ConnId) {
        self.end_excuse(conn);
        if let Some(session) = self.sessions.get_mut(&conn).filter(|session| session.refusal.is_none()) {
            session.link.stir(self.now_us);
            self.touch(conn);
        }
    }

    fn take_retirement(&mut self, conn: ConnId, retirement: Retirement) {
        let peer = self.sessions[&conn].peer;
        self.close(conn, Closing::Kernel(LinkError::HasRetiredUs));
        self.muster.iter_mut().for_each(|muster| muster.strike_off(peer));
        self.kernel_mut().hear_of_retirement(peer, retirement);
    }

    fn take_goodbye(&mut self, conn: ConnId, reason: String) {
        let is_routine = reason == Closing::Replaced.to_string();
        self.close(conn, if is_routine { Closing::Replaced } else { Closing::Goodbye(reason) });
    }

    /// Bytes to write to the peer. Empty for a connection that has closed.
    pub fn outbound(&self, conn: ConnId) -> &[u8] {
        self.sessions.get(&conn).map_or(&[], |session| session.link.outbound())
    }

    /// The first `bytes` of `outbound` have been written.
    pub fn wrote(&mut self, conn: ConnId, bytes: usize) {
        let Some(session) = self.sessions.get_mut(&conn) else { return };
        self.counters.bytes_sent += bytes as u64;
        session.link.wrote(bytes);
        session.is_announced = !session.link.outbound().is_empty();
        if session.has_backlog && bytes > 0 {
            self.is_ready = true;
            self.visit(conn);
        }
    }

    /// The connection has ended, or the driver wants it to. An [`Action::Close`] follows if it was still open.
    pub fn closed(&mut self, conn: ConnId, why: String) {
        self.close(conn, Closing::Lost(why));
    }

    /// Ends every connection to a peer.
    pub fn close_all(&mut self, peer: KernelId, why: &str) {
        for conn in self.peers.get(&peer).map(|state| state.conns.clone()).unwrap_or_default() {
            self.closed(conn, why.to_owned());
        }
    }

    pub(crate) fn close(&mut self, conn: ConnId, why: Closing) {
        if !self.sessions.contains_key(&conn) {
            return;
        }
        self.detach(conn, &why);
        let Session { peer, link, refusal, has_backlog, .. } =
            self.sessions.swap_remove(&conn).expect("checked above");
        self.backlogged -= u64::from(has_backlog);
        self.peers.get_mut(&peer).expect("made by `opened`").conns.retain(|&other| other != conn);
        let last_bytes = link.close(&mut self.pool);
        self.actions.push_back(Action::Close { conn, peer, why: refusal.unwrap_or(why), last_bytes });
    }

    /// Ends a connection's part in carrying the pair's traffic, and plans the next dial if it was the last.
    pub(crate) fn detach(&mut self, conn: ConnId, why: &Closing) {
        let Session { peer, stage, .. } = self.sessions[&conn];
        let state = self.peers.get_mut(&peer).expect("made by `opened`");
        let was_live = state.live.take_if(|live| *live == conn).is_some();
        let was_dialled = state.dialled.take_if(|dialled| *dialled == conn).is_some();
        if state.live.is_none() && !why.is_routine() && !matches!(stage, Stage::Refused) {
            state.last_error = Some(why.to_string());
        }
        if was_live {
            self.kernel.disconnect(peer);
            self.is_ready = true;
        }
        if was_dialled {
            self.kernel.set_dialled(peer, false);
            self.muster.iter_mut().for_each(|muster| muster.note_end(self.now_us, peer, false));
            self.is_ready = true;
        }
        if was_live || was_dialled {
            let lasted = |since_us| self.now_us - since_us >= self.options.links.tick_ms * 1000;
            let worked = matches!(stage, Stage::Live { since_us, .. } if lasted(since_us));
            self.dialler.retry(self.now_us, peer, worked || *why == Closing::Kernel(LinkError::Stale));
        }
    }

    /// Has the next seal look at a connection's credit and outbox.
    pub(crate) fn visit(&mut self, conn: ConnId) {
        if let Some(session) = self.sessions.get_mut(&conn)
            && !std::mem::replace(&mut session.is_listed, true)
        {
            self.visits.push_back(conn);
        }
    }

    /// Follows anything that may have given a link bytes to write or a reason to tick.
    pub(crate) fn touch(&mut self, conn: ConnId) {
        let Some(session) = self.sessions.get_mut(&conn) else { return };
        if !session.link.outbound().is_empty() && !std::mem::replace(&mut session.is_announced, true) {
            self.actions.push_back(Action::Write(conn));
        }
        let soonest_us = self.now_us + self.options.links.tick_ms * 1000;
        if self.tick_at_us.is_none_or(|at_us| at_us > soonest_us) {
            let by_us = session.link.tick_by_us(self.peers[&session.peer].interest());
            let at_us = if session.holds_tidying { soonest_us } else { by_us.max(soonest_us) };
            self.tick_at_us = Some(self.tick_at_us.map_or(at_us, |planned_us| planned_us.min(at_us)));
        }
    }

    /// All links tick together, so a kernel wakes no more often for many peers than for one.
    pub(crate) fn tick(&mut self) {
        self.tick_at_us = None;
        for conn in self.sessions.keys().copied().collect::<Vec<_>>() {
            let session = self.sessions.get_mut(&conn).expect("a tick closes only its own connection");
            let ticked = session.link.tick(self.now_us, self.peers[&session.peer].interest());
            self.actions
                .extend((ticked.is_ok() && session.link.is_about_to_expire()).then_some(Action::Doubt(conn)));
            session.last_read = None;
            match ticked {
                Ok(()) if session.link.is_granting() || session.holds_tidying => self.visit(conn),
                Ok(()) => {}
                Err(expired) => {
                    self.counters.silent_links += u64::from(expired == Expired::Silent);
                    self.close(conn, Closing::Expired(expired));
                }
            }
            self.touch(conn);
        }
    }

    /// Returns the peer's live connection.
    pub(crate) fn read_want(&mut self, peer: KernelId) -> Option<ConnId> {
        let want = if self.roster.contains(&peer) { self.kernel.want(peer) } else { Want::Nothing };
        let want = if self.musters_by_link(peer) { want.max(Want::Table) } else { want };
        let state = self.peers.entry(peer).or_default();
        let (live, is_watched) = (state.live, self.kernel.is_watching(peer));
        if std::mem::replace(&mut state.is_watched, is_watched) != is_watched {
            self.dialler.set_watched(peer, is_watched);
        }
        if std::mem::replace(&mut state.want, want) != want {
            self.dialler.set_want(self.now_us, peer, want, live.is_some());
            if want == Want::Table && !is_watched && self.kernel.has_yet_to_greet(peer) {
                self.dialler.put_off_greeting(self.now_us, peer, self.roster.len());
            }
            if let Some(conn) = live {
                self.touch(conn);
            }
        }
        live
    }
}

impl Peer {
    fn interest(&self) -> Interest {
        match self.want {
            Want::Nothing => Interest::Nothing,
            Want::Table if !self.is_watched => Interest::Table,
            Want::Table | Want::Owed => Interest::Promises,
        }
    }
}
