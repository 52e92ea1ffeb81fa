//! The fields of a workload file, as written. `docs/reference/workloads.md` gives their meaning.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::Spanned;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    pub name: String,
    #[serde(default)]
    pub story: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub runs_on: RunsOn,
    pub kernels: usize,
    pub programs_per_kernel: usize,
    pub accounts_per_ledger: u64,
    pub opening_balance: i64,
    pub outbox_limit: Option<u64>,
    #[serde(default = "one")]
    pub copies: usize,
    pub sites: Option<Sites>,
    pub scheme: Option<Scheme>,
    pub time: Times,
    #[serde(default)]
    pub groups: BTreeMap<String, [usize; 2]>,
    #[serde(default, rename = "link")]
    pub links: Vec<Spanned<Link>>,
    #[serde(default, rename = "stream")]
    pub streams: Vec<Spanned<Stream>>,
    #[serde(default)]
    pub client: Client,
    #[serde(default, rename = "event")]
    pub events: Vec<Spanned<Event>>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Spanned<Fault>>,
    #[serde(default)]
    pub pass: Pass,
}

fn one() -> usize {
    1
}

fn yes() -> bool {
    true
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunsOn {
    #[default]
    Box,
    Cluster,
}

/// Each kernel has one copy in each. A fourth is as far from the rest as any two of them are apart.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    pub rtt_ms: [f64; 3],
    #[serde(default)]
    pub clients: usize,
    pub prefer: Option<usize>,
}

impl Sites {
    pub fn rtt_ms(self, a: usize, b: usize) -> f64 {
        match a.max(b) {
            _ if a == b => 0.0,
            ..3 => self.rtt_ms[a + b - 1],
            _ => self.rtt_ms.into_iter().fold(0.0, f64::max),
        }
    }
}

/// Banks that pay each other's aliases through hubs.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scheme {
    pub hubs: Kernels,
    pub banks: Kernels,
    pub window_s: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Times {
    pub setup_s: f64,
    pub load_s: f64,
    pub drain_s: f64,
    pub audit_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a group's name or a list of kernel numbers")]
pub enum Kernels {
    Group(String),
    List(Vec<usize>),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub a: Kernels,
    pub b: Kernels,
    pub degree: Option<usize>,
    #[serde(default)]
    pub standing_refs: u64,
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub origin: Kernels,
    pub targets: Kernels,
    pub rate: Vec<[f64; 2]>,
    #[serde(default = "one")]
    pub batch: usize,
    #[serde(default)]
    pub zipf: Zipf,
    #[serde(default)]
    pub hot_account_pct: f64,
    pub mix: BTreeMap<Kind, f64>,
    pub payload: Option<Vec<(u32, f64)>>,
    pub legs: Option<[u32; 2]>,
    pub depth: Option<[u32; 2]>,
    pub churn_refs: Option<[u32; 2]>,
    pub hold_s: Option<[f64; 2]>,
    pub release_at_s: Option<f64>,
    pub deadline_s: Option<f64>,
    #[serde(default = "yes")]
    pub judged: bool,
    #[serde(default)]
    pub pass: StreamPass,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StreamPass {
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_wait_s: Option<f64>,
    pub max_refused_pct: Option<f64>,
}

impl Stream {
    pub fn uses(&self, kind: Kind) -> bool {
        self.mix.get(&kind).is_some_and(|share| *share > 0.0)
    }

    pub fn deadline_s(&self) -> f64 {
        self.deadline_s.unwrap_or(60.0)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Zipf {
    pub origin: f64,
    pub target: f64,
    pub account: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Swap,
    MultiParty,
    Pipelined,
    LongHold,
    OpenPromise,
    Refund,
    Throw,
    Churn,
    Handoff,
    Notice,
    Pay,
    NoFunds,
    WrongName,
    NoAlias,
    Return,
}

impl Kind {
    pub fn is_settlement(self) -> bool {
        !matches!(self, Self::OpenPromise | Self::Churn | Self::Notice)
    }

    pub fn calls_for_refund(self) -> bool {
        matches!(self, Self::Refund | Self::Throw | Self::NoFunds | Self::WrongName | Self::NoAlias)
    }

    /// Whether it is a call to a bank.
    pub fn is_by_name(self) -> bool {
        matches!(self, Self::Pay | Self::NoFunds | Self::WrongName | Self::NoAlias | Self::Return)
    }

    pub fn is_hold(self) -> bool {
        matches!(self, Self::LongHold | Self::OpenPromise)
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Client {
    pub retry_after_ms: f64,
    pub max_retries: u32,
    pub duplicate_pct: f64,
    pub old_status_per_s: f64,
}

impl Default for Client {
    fn default() -> Self {
        Self { retry_after_ms: 1000.0, max_retries: 3, duplicate_pct: 0.0, old_status_per_s: 0.0 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub kind: EventKind,
    pub at_s: f64,
    pub target: Kernels,
    pub share_pct: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    DropStanding,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub kind: FaultKind,
    pub target: Kernels,
    pub for_s: Option<f64>,
    pub peers: Option<Kernels>,
    #[serde(default)]
    pub stagger_s: f64,
    #[serde(default)]
    pub copy: Which,
    pub site: Option<usize>,
    pub loss_pct: Option<f64>,
    pub down_ms: Option<f64>,
    pub up_ms: Option<f64>,
    pub sync_ms: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    PowerLoss,
    Pause,
    Cut,
    OneWayCut,
    Flap,
    PacketLoss,
    ClientCut,
    SlowDisk,
    FullDisk,
    Backup,
    RestoreOldDisk,
    WipeDisk,
    Leave,
    NewKey,
    Move,
}

impl FaultKind {
    pub fn hits_links(self) -> bool {
        matches!(self, Self::Cut | Self::OneWayCut | Self::Flap | Self::PacketLoss | Self::ClientCut)
    }

    pub fn amends_rosters(self) -> bool {
        matches!(self, Self::Leave | Self::NewKey)
    }

    pub fn replaces_disk(self) -> bool {
        matches!(self, Self::RestoreOldDisk | Self::WipeDisk)
    }

    pub fn restarts(self) -> bool {
        self.replaces_disk() || matches!(self, Self::Crash | Self::PowerLoss)
    }
}

/// Which of three copies a fault hits.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Which {
    #[default]
    Leader,
    Follower,
    All,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    pub bystander_p99_ms: Option<f64>,
    pub bystander_p999_ms: Option<f64>,
    pub look_up_p99_ms: Option<f64>,
    pub recovery_s: Option<f64>,
    pub calm_after_s: Option<f64>,
    pub commits_after_s: Option<f64>,
    pub max_wait_s: Option<f64>,
    pub restart_s: Option<f64>,
    pub leader_moves: Option<f64>,
    pub max_refused_pct: Option<f64>,
    pub max_rss_mib: Option<f64>,
    pub max_rss_mib_by_group: BTreeMap<String, f64>,
    pub max_wire_ratio: Option<f64>,
    pub state_loss: bool,
    pub also: Option<Words>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected text or a list of texts")]
pub enum Words {
    One(String),
    Many(Vec<String>),
}
