//! `peer` and `outbox`: who this kernel talks to, and what it still owes them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::Serialize;
use vatkeep_client::node::LinkInfo;
use vatkeep_kernel::Want;
use vatkeep_kernel::admin::{Command, OutboxEntry, PeerInfo};
use vatkeep_wire::KernelId;

use crate::console::Console;
use crate::operator::{Global, Operator, ask};
use crate::output::{Consent, cells, count, fields, or_dash, size, span};
use crate::paging::Pages;
use crate::status::wait_until_cleared;

/// A member of the roster, or a kernel that was one, as the kernel and its links know it.
#[derive(Serialize)]
pub struct Peer {
    pub id: KernelId,
    pub name: String,
    pub state: State,
    pub last_error: Option<String>,
    pub protocol: Option<u16>,
    pub round_trip_us: Option<u64>,
    /// `None` until the two have had dealings.
    pub streams: Option<PeerInfo>,
}

/// The most worrying first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[display("given up")]
    GivenUp,
    /// It has left the roster without being retired, and something is still owed or held.
    #[display("off roster")]
    OffRoster,
    /// Something is owed, and there is no connection.
    #[display("away")]
    Away,
    #[display("connected")]
    Connected,
    #[display("idle")]
    Idle,
    #[display("retired")]
    Retired,
}

impl Peer {
    fn new(id: KernelId, link: Option<LinkInfo>, streams: Option<PeerInfo>) -> Self {
        let want = streams.as_ref().map_or(Want::Nothing, |streams| streams.want);
        let state = match &link {
            _ if streams.as_ref().is_some_and(|streams| streams.retired) => State::Retired,
            None if want > Want::Nothing => State::OffRoster,
            Some(link) if link.connected => State::Connected,
            Some(link) if link.given_up => State::GivenUp,
            _ if want == Want::Owed => State::Away,
            _ => State::Idle,
        };
        let (protocol, round_trip_us) =
            link.as_ref().map_or((None, None), |link| (link.protocol, link.round_trip_us));
        let (name, last_error) =
            link.map_or_else(|| (id.to_string(), None), |link| (link.name, link.last_error));
        Self { id, name, state, last_error, protocol, round_trip_us, streams }
    }

    fn round_trip(&self) -> String {
        or_dash(self.round_trip_us.map(|us| format!("{:.1} ms", us as f64 / 1e3)))
    }

    /// How long the oldest entry has waited.
    fn oldest(&self) -> String {
        let ms = self.streams.as_ref().and_then(|streams| streams.oldest_entry_ms);
        or_dash(ms.map(|ms| if ms < 1000 { format!("{ms} ms") } else { span(ms / 1000) }))
    }

    pub fn count(&self, field: impl Fn(&PeerInfo) -> u64) -> u64 {
        self.streams.as_ref().map_or(0, field)
    }

    /// What is waiting on it, in words.
    pub fn owed(&self) -> String {
        let (entries, bytes) = (self.count(|it| it.outbox_entries), self.count(|it| it.outbox_bytes));
        format!(
            "{} ({}) and {}",
            count(entries, "entry"),
            size(bytes),
            count(self.count(|it| it.awaited), "promise")
        )
    }
}

/// Every peer, those that hold things up first.
pub async fn peers(operator: &Console) -> Result<Vec<Peer>> {
    let mut known: BTreeMap<_, _> = operator.admin.peers().await?.into_iter().map(|it| (it.id, it)).collect();
    let links = operator.admin.links().await?;
    let mut peers: Vec<_> = links
        .into_iter()
        .map(|link| (link.id, link))
        .map(|(id, link)| Peer::new(id, Some(link), known.remove(&id)))
        .collect();
    let former = |streams: PeerInfo| Peer {
        name: operator.name(streams.id),
        ..Peer::new(streams.id, None, Some(streams))
    };
    peers.extend(known.into_values().map(former));
    peers.sort_by_cached_key(|it| {
        (it.state, std::cmp::Reverse(it.count(|it| it.outbox_entries)), it.name.clone())
    });
    Ok(peers)
}

/// The peer with this name or ID.
pub async fn find(operator: &Console, wanted: &str) -> Result<Peer> {
    let is_wanted = |peer: &Peer| wanted.parse().map_or(peer.name == wanted, |id: KernelId| id == peer.id);
    let found = peers(operator).await?.into_iter().find(is_wanted);
    found.with_context(|| format!("there is no peer named {wanted}; see `vatkeep peer list`"))
}

#[derive(clap::Subcommand)]
pub enum PeerVerb {
    /// List the peers, those that hold things up first
    List,
    /// Show one peer's link, streams and tables
    Show { peer: String },
    /// Take a peer back from a backup of this kernel that was started and given up
    Release {
        peer: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// Part with a peer for good
    Retire {
        peer: String,
        #[command(flatten)]
        consent: Consent,
    },
}

impl PeerVerb {
    pub async fn run(self, global: &Global) -> Result<()> {
        let operator = &Console::open(global).await?;
        match self {
            Self::List => {
                let heads = &[
                    "NAME",
                    "STATE",
                    "ROUND TRIP",
                    "OUTBOX",
                    "OLDEST",
                    "AWAITED",
                    "IMPORTS",
                    "EXPORTS",
                    "LAST ERROR",
                ];
                operator.output.rows(heads, &peers(operator).await?, |peer| {
                    cells![
                        peer.name,
                        peer.state,
                        peer.round_trip(),
                        peer.count(|it| it.outbox_entries),
                        peer.oldest(),
                        peer.count(|it| it.awaited),
                        peer.count(|it| it.imports),
                        peer.count(|it| it.exports),
                        or_dash(peer.last_error.as_ref().filter(|_| peer.state != State::Connected)),
                    ]
                })
            }
            Self::Show { peer } => {
                let peer = find(operator, &peer).await?;
                operator.output.either(&peer, describe(&peer))
            }
            Self::Release { peer, consent } => {
                let peer = find(operator, &peer).await?;
                consent.ask("That backup must never run again. If a member that is away has taken it, this store will be fenced.")?;
                operator.admin.kernel(Command::ReleasePeer { peer: peer.id }).await?;
                operator.output.done(format_args!(
                    "{} is released at its next link, unless this kernel restarts first.",
                    peer.name
                ))
            }
            Self::Retire { peer, consent } => {
                let operator = &Operator::open(global)?;
                let peer = find(operator, &peer).await?;
                consent.ask(format_args!(
                    "This parts with {} ({}) for good. {} are waiting on it.\n\
                     The entries become dead letters. The promises are rejected, in doubt unless their calls never left.\n\
                     References that break: {} to its objects, and {} from it to ours.",
                    peer.name,
                    peer.state,
                    peer.owed(),
                    peer.count(|it| it.imports),
                    peer.count(|it| it.exports),
                ))?;
                // The store alone would forget it in a restore.
                let retire = Command::RetirePeer { peer: peer.id };
                operator
                    .edit(async || {
                        operator.admin.kernel(retire).await?;
                        vatkeep_node::History::lock_out(&operator.dir, &operator.config, peer.id)
                    })
                    .await?;
                wait_until_cleared(operator).await?;
                eprintln!("See `vatkeep dead-letter list` and `vatkeep broken list`.");
                crate::members::finish(operator, &format!("Retired {}.", peer.name)).await
            }
        }
    }
}

fn describe(peer: &Peer) -> String {
    let mut lines = vec![
        ("peer", format!("{} ({})", peer.name, peer.id)),
        ("state", peer.state.to_string()),
        ("last error", or_dash(peer.last_error.as_ref())),
        ("protocol", or_dash(peer.protocol)),
        ("round trip", peer.round_trip()),
        ("waiting", peer.owed()),
        ("oldest entry", peer.oldest()),
    ];
    if let Some(it) = &peer.streams {
        lines.extend([
            ("incarnation", it.incarnation.to_string()),
            ("sent", format!("{}, of which {} acknowledged", it.sent, it.acknowledged)),
            ("received", it.received.to_string()),
            ("imports", format!("{} (digest {})", it.imports, it.import_digest)),
            ("exports", format!("{} (digest {})", it.exports, it.export_digest)),
            (
                "tables",
                if it.reconciled { "confirmed on this connection" } else { "not yet compared" }.into(),
            ),
        ]);
    }
    fields(&lines)
}

#[derive(clap::Subcommand)]
pub enum OutboxVerb {
    /// List the entries that a peer has not acknowledged, in the order they go
    Show {
        peer: String,
        #[command(flatten)]
        pages: Pages,
    },
}

impl OutboxVerb {
    pub async fn run(self, operator: &Console) -> Result<()> {
        let Self::Show { peer, pages } = self;
        let peer = find(operator, &peer).await?;
        eprintln!("{} is {}. {} are waiting on it.", peer.name, peer.state, peer.owed());
        let fetch = async |paging| ask!(operator, Command::Outbox { peer: peer.id, paging } => Outbox);
        let row = |it: &OutboxEntry| cells![it.number, it.kind, or_dash(it.method.as_ref()), it.bytes];
        pages.print(operator.output, &["NUMBER", "KIND", "METHOD", "BYTES"], fetch, row).await
    }
}
