//! The engine's connections and dials, as real sockets.
//!
//! The first few are at [home](crate::home), so on a quiet kernel a frame goes from the socket to the kernel, and back, with no
//! task or thread between. A hub's further sockets belong to other [`Pumps`], since each has only a few entries in a batch,
//! and its system calls would cost more than those.

mod detours;
mod line;
mod pumps;

use std::{
    collections::BTreeMap,
    future::poll_fn,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tokio::{
    task::{AbortHandle, JoinSet},
    time::timeout,
};
use vatkeep_engine::{Closing, ConnId, Engine, Side};
use vatkeep_kernel::LinkError;
use vatkeep_wire::KernelId;

#[cfg(test)]
pub(crate) use self::pumps::tests::connected_pair;
use self::{
    detours::{Detour, Summons},
    line::Line,
    pumps::{HOME, Pumps},
};
use crate::{
    PublicKey,
    connect::{Connection, Manner},
    mailbox::KernelInput,
    offers,
    shared::Shared,
};

const HOME_SOCKETS: usize = 16;
/// How long a closing connection has to deliver its goodbye.
const LINGER: Duration = Duration::from_secs(1);
/// A dial whose TCP connection has been taken puts off the next for this long. Its peer is most likely busy or electing.
const TAKEN_PATIENCE: Duration = Duration::from_secs(1);

struct Socket {
    member: KernelId,
    key: PublicKey,
    line: Arc<Line>,
    /// Where we dialled it.
    dialled: Option<SocketAddr>,
    pump: usize,
    has_been_live: bool,
}

/// A peer's dials in progress. The oldest is left to finish, since the path may only be slow. A newer one makes way
/// for the next, since it may have gone into a cut that has healed.
#[derive(Default)]
struct Attempts {
    tasks: Vec<AbortHandle>,
    /// As [`Manner::taken`].
    taken: Arc<()>,
    newest: Option<Instant>,
}

impl Drop for Attempts {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

pub(crate) struct Sockets {
    shared: Arc<Shared>,
    open: HashMap<ConnId, Socket>,
    pumps: Pumps,
    received: Vec<u8>,
    attempts: HashMap<KernelId, Attempts>,
    /// The task that makes offers to each peer whose last connection was a probe.
    offers: HashMap<KernelId, JoinSet<()>>,
    /// As [`Manner::refused_at`], for each peer that has not connected since.
    refused_at: HashMap<KernelId, Vec<SocketAddr>>,
    /// The last trouble logged for each peer that has not connected since, so a retry does not repeat it.
    troubles: BTreeMap<KernelId, String>,
    summons: Summons,
    /// The connections that a follower carries.
    detours: BTreeMap<(KernelId, u64), Detour>,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            pumps: Pumps::new(shared.mailbox.clone(), &shared.home, shared.annexes.clone()),
            shared,
            open: HashMap::default(),
            received: Vec::new(),
            attempts: HashMap::default(),
            offers: HashMap::default(),
            refused_at: HashMap::default(),
            troubles: BTreeMap::new(),
            summons: Summons::default(),
            detours: BTreeMap::new(),
        }
    }

    pub fn dial(&mut self, engine: &Engine, peer: KernelId) {
        // A muster has stopped waiting by the time that the followers would be sent.
        let is_asking = !engine.wants(peer);
        if !is_asking {
            self.summons.note_dial(&self.shared, peer);
        }
        let Attempts { tasks: attempts, taken, newest } = self.attempts.entry(peer).or_default();
        if Arc::strong_count(taken) > 1 && newest.is_some_and(|began| began.elapsed() < TAKEN_PATIENCE) {
            return;
        }
        *newest = Some(Instant::now());
        attempts.retain(|attempt| !attempt.is_finished());
        if attempts.len() > 1 {
            attempts.swap_remove(1).abort();
        }
        let refused_at = self.refused_at.get(&peer).cloned().unwrap_or_default();
        let mailbox = engine.musters(peer).then(|| self.shared.mailbox.clone());
        let if_untaken = mailbox.map(|it| Arc::new(move || it.tell(KernelInput::DialIsUntaken(peer))) as _);
        let manner =
            Manner { is_asking, refused_at, taken: Arc::downgrade(taken), if_untaken, ..Manner::default() };
        attempts.push(spawn_dial(&self.shared, peer, manner, move |dialled| {
            Some(KernelInput::Dialled(peer, dialled))
        }));
    }

    pub fn offer(&self, engine: &Engine, peer: KernelId) {
        if engine.could_link_to(peer) {
            let manner = Manner { is_offer: true, ..Manner::default() };
            spawn_dial(&self.shared, peer, manner, |offer| offer.ok().map(KernelInput::OfferTaken));
        }
    }

    /// The engine itself dials a member that it wants or musters.
    pub fn probe(&self, engine: &Engine, peer: KernelId) {
        let is_dialled = engine.wants(peer) || engine.musters(peer);
        if engine.could_link_to(peer) && !is_dialled && engine.kernel().history().is_running() {
            spawn_dial(&self.shared, peer, Manner::default(), move |dialled| {
                dialled.is_ok().then(|| KernelInput::Dialled(peer, dialled))
            });
        }
    }

    /// A peer's offer stands in for a dial of ours.
    pub fn consider(&mut self, engine: &mut Engine, offer: Connection) {
        if engine.wants(offer.member) || engine.musters(offer.member) {
            self.adopt(engine, offer, Side::Dialled);
        }
    }

    pub fn dial_failed(&mut self, engine: &mut Engine, peer: KernelId, why: String) {
        if self.attempts.contains_key(&peer) {
            self.log_trouble(peer, &why);
            engine.dial_failed(peer, why);
        }
    }

    pub fn adopt(&mut self, engine: &mut Engine, connection: Connection, side: Side) {
        // The roster may have changed during the handshake. A withdrawn key gets in only where the engine will refuse it.
        let is_refused = side == Side::Accepted
            && engine.kernel().history().refusal_of_retired(connection.member).is_some();
        if !is_refused && self.shared.members().owner(connection.key) != Some(connection.member) {
            return;
        }
        let peer = connection.member;
        if connection.relay.is_some_and(|key| !self.shared.is_own_key(key)) {
            return;
        }
        self.summons.note_reached(peer);
        if side == Side::Dialled && connection.relay.is_none() {
            for (&(_, conn), _) in self.detours.range((peer, 0)..=(peer, u64::MAX)) {
                engine.closed(ConnId(conn), "it went through another copy, and will now be direct".into());
            }
        }
        if let Some(conn) = engine.opened(connection.member, side, connection.protocol) {
            let Connection { member, key, stream, is_offer, address, relay, .. } = connection;
            self.detours.extend(relay.map(|key| ((peer, conn.0), Detour::new(&self.shared, peer, key))));
            let dialled = (side == Side::Dialled && !is_offer).then_some(address);
            let line = Arc::new(Line::new(conn, stream));
            let is_home_full =
                self.open.values().filter(|socket| socket.pump == HOME).count() >= HOME_SOCKETS;
            let pump = self.pumps.adopt(&line, is_home_full);
            self.open.insert(conn, Socket { member, key, line, dialled, pump, has_been_live: false });
            self.queue(engine, conn);
        }
    }

    pub fn doubt(&self, engine: &mut Engine, conn: ConnId) {
        if self.open.get(&conn).is_some_and(|socket| socket.line.is_delivering()) {
            engine.excuse(conn);
        }
    }

    pub fn connected(&mut self, conn: ConnId, peer: KernelId) {
        self.open.get_mut(&conn).into_iter().for_each(|socket| socket.has_been_live = true);
        self.summons.note_reached(peer);
        self.forget_dials(peer);
        self.offers.remove(&peer);
        if self.troubles.remove(&peer).is_some() {
            tracing::info!("the link to {} is up", self.shared.members().describe(peer));
        }
    }

    fn forget_dials(&mut self, peer: KernelId) {
        self.attempts.remove(&peer);
        self.refused_at.remove(&peer);
    }

    pub fn close_withdrawn(&mut self, engine: &mut Engine) {
        let members = self.shared.members();
        for (&conn, socket) in &self.open {
            let relay = self.detours.get(&(socket.member, conn.0));
            if members.owner(socket.key) != Some(socket.member)
                || relay.is_some_and(|it| !self.shared.is_own_key(it.key))
            {
                engine.closed(conn, "its key was withdrawn from the roster".into());
            }
        }
    }

    /// Reads the socket, and goes on with a write that was blocked.
    pub fn poll(&mut self, engine: &mut Engine, conn: ConnId) {
        if self.open.get(&conn).is_some_and(|socket| socket.line.pump()) {
            self.take(engine, conn);
        }
    }

    /// Gives the engine what has been read.
    pub fn take(&mut self, engine: &mut Engine, conn: ConnId) {
        let Some(socket) = self.open.get(&conn) else { return };
        self.received.clear();
        let news = socket.line.take(&mut self.received);
        if !self.received.is_empty() {
            engine.received(conn, &self.received);
        } else if news.is_stirred {
            engine.stirred(conn);
        }
        match news.failure {
            Some(failure) => engine.closed(conn, failure),
            None if news.wants_more => self.queue(engine, conn),
            None => {}
        }
    }

    /// Takes a connection's bytes from the engine. They are written at the next `flush`.
    pub fn queue(&mut self, engine: &mut Engine, conn: ConnId) {
        let Some(socket) = self.open.get(&conn) else { return };
        let bytes = socket.line.give(engine.outbound(conn));
        engine.wrote(conn, bytes);
        self.pumps.add(socket.pump, &socket.line);
    }

    pub fn flush(&mut self) {
        self.pumps.flush();
    }

    pub fn set_apart(&self, is_apart: bool) {
        self.pumps.set_apart(is_apart);
    }

    pub fn close(
        &mut self,
        engine: &Engine,
        conn: ConnId,
        peer: KernelId,
        why: &Closing,
        last_bytes: Vec<u8>,
    ) {
        if !why.is_routine() {
            self.log_trouble(peer, &why.to_string());
        }
        if *why == Closing::Kernel(LinkError::Probe) && offers::is_hidden(&self.shared) {
            let mut task = JoinSet::new();
            task.spawn_on(offers::offer_to_prober(self.shared.clone(), peer), &self.shared.side);
            self.offers.insert(peer, task);
        }
        self.detours.remove(&(peer, conn.0));
        let Some(Socket { line, dialled, has_been_live, .. }) = self.open.remove(&conn) else { return };
        // The peer may have given the link to our successor.
        if has_been_live {
            self.probe(engine, peer);
        }
        if *why == Closing::Mustered && !engine.wants(peer) && !engine.musters(peer) {
            self.forget_dials(peer);
        }
        if let Some(address) =
            dialled.filter(|_| self.attempts.contains_key(&peer) && *why != Closing::Replaced)
        {
            let refused_at = self.refused_at.entry(peer).or_default();
            // It was the last resort, so the others have their turn again.
            if refused_at.contains(&address) {
                refused_at.clear();
            }
            refused_at.push(address);
        }
        if why.is_routine() || matches!(why, Closing::Kernel(_) | Closing::Violation(_) | Closing::Reserved) {
            line.give_last(&last_bytes);
            tokio::spawn(timeout(LINGER, poll_fn(move |context| line.poll_close(context))));
        }
    }

    fn log_trouble(&mut self, peer: KernelId, why: &str) {
        if self.troubles.insert(peer, why.to_owned()).is_none_or(|last| last != why) {
            tracing::warn!("no link to {}: {why}", self.shared.members().describe(peer));
        }
    }
}

/// Dials the roster's addresses for `peer`, and tells the kernel what `report` makes of the result.
fn spawn_dial(
    shared: &Arc<Shared>,
    peer: KernelId,
    manner: Manner,
    report: impl FnOnce(Result<Connection, String>) -> Option<KernelInput> + Send + 'static,
) -> AbortHandle {
    let its_shared = shared.clone();
    let dial = shared.side.spawn(async move {
        its_shared.turns.to_dial.wait().await;
        let connector = its_shared.connector();
        let member = connector.members.roster().member(peer);
        let dialled = connector.dial_in(&manner, peer, member.map_or(&[], |member| &member.addresses)).await;
        report(dialled).into_iter().for_each(|input| its_shared.tell_once_abreast(input));
    });
    dial.abort_handle()
}
