//! A follower carries the connections of peers and clients that cannot reach the leader, or be reached by it.
//!
//! The follower makes the handshake with a peer, dials the leader's port for copies, sends [`PREFACE`], a length and an
//! [`Introduction`], and then copies bytes both ways. The leader treats the connection as any other, so nothing here
//! bears on what is confirmed. A relay ends when the lead moves.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    net::{RecvFlags, recv},
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{
        AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, copy_bidirectional_with_sizes,
        duplex,
    },
    net::TcpStream,
    sync::{mpsc, watch},
    time::{sleep, timeout},
};
use vatkeep_wire::{KernelId, Protocol};

use crate::{
    PublicKey,
    admin::Caller,
    connect::{Connection, Connector, HANDSHAKE_TIMEOUT, Stream},
    mailbox::KernelInput,
    pipe::move_stream,
    shared::{Shared, lock},
};

pub(crate) const PREFACE: [u8; 8] = *b"vatkr\n\x01\x00";
/// The head start of a direct connection. A follower has given up a dead leader by then.
pub(crate) const HEAD_START: Duration = Duration::from_secs(1);
/// A muster's question waits this many. Its leader is most likely late for having hundreds, and a relay would double them.
const ASKERS_HEAD_STARTS: u32 = 3;
/// Between the starts of two relays. Each costs the leader a handshake, and it may be late only because it has too many.
const RELAY_GAP: Duration = Duration::from_millis(3);
const BUFFER_BYTES: usize = 16 << 10;
/// Keepalives end the quiet relays of a machine that has died.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// Which copy runs the kernel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lead {
    Unknown,
    Here,
    At(u64),
}

#[derive(Serialize, Deserialize)]
enum Introduction {
    Peer {
        member: KernelId,
        key: PublicKey,
        alpn_name: Vec<u8>,
        address: SocketAddr,
        was_dialled: bool,
    },
    Client(IpAddr),
    /// Any copy takes this, whether or not it leads.
    Admin(Caller),
}

pub(crate) struct Relays {
    lead: watch::Sender<Lead>,
    clients: mpsc::UnboundedSender<(DuplexStream, IpAddr)>,
    /// The peers that this copy is dialling for the leader.
    fetching: Mutex<BTreeSet<KernelId>>,
    turn: tokio::sync::Mutex<()>,
    /// Each lasting connection that reaches this copy through another holds a clone.
    pub in_use: Arc<()>,
}

impl Relays {
    pub fn new(clients: mpsc::UnboundedSender<(DuplexStream, IpAddr)>) -> Self {
        Self {
            lead: watch::Sender::new(Lead::Unknown),
            clients,
            fetching: Mutex::default(),
            turn: Default::default(),
            in_use: Arc::default(),
        }
    }

    pub fn lead(&self) -> Lead {
        *self.lead.borrow()
    }

    pub fn set_lead(&self, lead: Lead) {
        self.lead.send_if_modified(|known| std::mem::replace(known, lead) != lead);
    }

    pub async fn lead_leaves(&self, lead: Lead) {
        drop(self.lead.subscribe().wait_for(|now| *now != lead).await);
    }

    async fn take_turn(&self, is_wanted: impl Fn() -> bool) -> bool {
        let _turn = self.turn.lock().await;
        if is_wanted() {
            sleep(RELAY_GAP).await;
        }
        is_wanted()
    }

    pub fn count(&self) -> usize {
        Arc::strong_count(&self.in_use) - 1
    }
}

impl Shared {
    /// What to answer a peer's dial with, if at all. A follower leaves it waiting, and answers once it is elected, or
    /// once the leader has had its head start and the peer is still there.
    pub async fn admit_peer(&self, socket: &TcpStream) -> Option<Connector> {
        let mut head_starts = 0;
        loop {
            let lead = self.relays.lead();
            if lead == Lead::Here {
                self.turns.to_accept.wait().await;
                return is_open(socket).then(|| self.connector());
            }
            lock(&self.copies).as_ref()?;
            let has_moved = timeout(HEAD_START, self.relays.lead_leaves(lead)).await.is_ok();
            if !is_open(socket) {
                return None;
            }
            head_starts += u32::from(!has_moved);
            let can_wait = || lead != Lead::Unknown && head_starts < ASKERS_HEAD_STARTS && is_asking(socket);
            if !has_moved && !can_wait() {
                return (lead != Lead::Unknown && self.relays.take_turn(|| is_open(socket)).await)
                    .then(|| self.relays_connector());
            }
        }
    }

    fn relays_connector(&self) -> Connector {
        Connector { home: self.side.clone(), ..self.connector() }
    }

    pub fn take_peer(self: &Arc<Self>, connection: Connection) {
        if connection.is_for_charter() {
            self.take_exchange(connection);
        } else if self.is_serving() {
            self.tell_once_abreast(KernelInput::Accepted(connection));
        } else {
            self.side.spawn(self.clone().relay_peer(connection, false));
        }
    }

    /// Has the followers dial a peer that this copy does not reach.
    pub fn send_for(&self, peer: KernelId) {
        let copies = lock(&self.figures).copies.upgrade();
        copies.inspect(|copies| copies.send_errand(peer.0.to_vec().into()));
    }

    /// The leader has sent for this peer.
    pub async fn fetch(self: Arc<Self>, peer: KernelId) -> Option<()> {
        let connector = self.relays_connector();
        let addresses = &connector.members.roster().member(peer)?.addresses;
        lock(&self.relays.fetching).insert(peer).then_some(())?;
        self.relays.take_turn(|| true).await;
        let dialled = connector.dial(peer, addresses).await;
        lock(&self.relays.fetching).remove(&peer);
        self.relay_peer(dialled.ok()?, true).await
    }

    async fn relay_peer(self: Arc<Self>, connection: Connection, was_dialled: bool) -> Option<()> {
        let Connection { member, key, address, stream, .. } = connection;
        let alpn_name = stream.get_ref().1.alpn_protocol()?.to_vec();
        self.introduce(Introduction::Peer { member, key, alpn_name, address, was_dialled }, stream).await
    }

    /// A connection to the leader's client port, for the client at this address.
    pub async fn relay_client(self: Arc<Self>, address: IpAddr) -> Option<DuplexStream> {
        let (ours, theirs) = duplex(BUFFER_BYTES);
        self.introduce(Introduction::Client(address), ours).await.map(|()| theirs)
    }

    /// Returns once the leader has taken the connection.
    async fn introduce(self: Arc<Self>, introduction: Introduction, guest: impl Socket) -> Option<()> {
        let lead @ Lead::At(number) = self.relays.lead() else { return None };
        self.introduce_to(number, lead, introduction, guest).await
    }

    /// A connection to another copy, for admin requests.
    pub async fn reach_copy_as(self: Arc<Self>, number: u64, caller: Caller) -> Option<DuplexStream> {
        let ((ours, theirs), lead) = (duplex(BUFFER_BYTES), self.relays.lead());
        self.introduce_to(number, lead, Introduction::Admin(caller), ours).await.map(|()| theirs)
    }

    async fn introduce_to(
        self: Arc<Self>,
        number: u64,
        lead: Lead,
        introduction: Introduction,
        guest: impl Socket,
    ) -> Option<()> {
        let members = lock(&self.copies).clone()?.members;
        let address = members.into_iter().find(|member| member.number == number)?.address;
        let bytes = postcard::to_stdvec(&introduction).expect("it is plain data");
        let open = async {
            let mut leader = self.relays_connector().dial(self.config.id, &[address]).await.ok()?;
            leader
                .stream
                .write_all(&[&PREFACE[..], &(bytes.len() as u16).to_le_bytes(), &bytes].concat())
                .await
                .ok()?;
            leader.stream.flush().await.ok()?;
            timeout(HANDSHAKE_TIMEOUT, leader.stream.read_u8()).await.ok()?.ok()?;
            Some(leader)
        };
        let leader = tokio::select! {
            leader = open => leader?,
            () = self.relays.lead_leaves(lead) => return None,
        };
        self.side.spawn(self.clone().join(lead, leader, guest));
        Some(())
    }

    /// A follower has dialled this copy, and sent [`PREFACE`].
    pub async fn take_relay(self: Arc<Self>, mut follower: Connection) -> Option<()> {
        let introduction =
            timeout(HANDSHAKE_TIMEOUT, read_introduction(&mut follower.stream)).await.ok()?.ok()?;
        let lead = self.relays.lead();
        (lead == Lead::Here || matches!(introduction, Introduction::Admin(_))).then_some(())?;
        follower.stream.write_u8(0).await.ok()?;
        follower.stream.flush().await.ok()?;
        match introduction {
            Introduction::Peer { member, key, alpn_name, address, was_dialled } => {
                move_stream(&mut follower.stream, &self.home).ok()?;
                let (protocol, is_offer) = Protocol::agreed(&alpn_name)?;
                let (relay, stream) = (Some(follower.key), follower.stream);
                let connection = Connection { member, key, protocol, is_offer, address, relay, stream };
                let input = match was_dialled {
                    true => KernelInput::Dialled(member, Ok(connection)),
                    false => KernelInput::Accepted(connection),
                };
                self.tell_once_abreast(input);
            }
            Introduction::Admin(caller) => {
                move_stream(&mut follower.stream, &self.side).ok()?;
                let (ours, theirs) = duplex(BUFFER_BYTES);
                self.side.spawn(self.clone().attend(caller, theirs));
                self.join(lead, follower, ours).await;
            }
            Introduction::Client(address) => {
                move_stream(&mut follower.stream, &self.side).ok()?;
                let ((ours, theirs), _counted) = (duplex(BUFFER_BYTES), self.relays.in_use.clone());
                self.relays.clients.send((theirs, address)).ok()?;
                self.join(Lead::Here, follower, ours).await;
            }
        }
        Some(())
    }

    async fn join(self: Arc<Self>, lead: Lead, mut copy: Connection, mut guest: impl Socket) {
        use rustix::net::sockopt::{set_socket_keepalive, set_tcp_keepidle};
        let socket = copy.stream.get_ref().0.get_ref();
        if set_tcp_keepidle(socket, KEEPALIVE).and_then(|()| set_socket_keepalive(socket, true)).is_ok() {
            tokio::select! {
                biased;
                () = self.own_key_withdrawn(copy.key) => {}
                _ = copy_bidirectional_with_sizes(&mut copy.stream, &mut guest, BUFFER_BYTES, BUFFER_BYTES) => {}
                () = self.relays.lead_leaves(lead) => {}
            }
        }
    }
}

fn is_asking(socket: &TcpStream) -> bool {
    let mut first = [0; 1024];
    recv(socket, &mut first, RecvFlags::PEEK).is_ok_and(|(length, _)| crate::tls::is_asking(&first[..length]))
}

fn is_open(socket: &TcpStream) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(0)
}

trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for T {}

async fn read_introduction(stream: &mut Stream) -> io::Result<Introduction> {
    let mut bytes = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
