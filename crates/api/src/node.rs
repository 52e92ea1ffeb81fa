//! Admin commands that the node answers itself, whether or not its kernel is running.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Level, Time};
use vatkeep_wire::KernelId;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeCommand {
    /// [`NodeAnswer::Info`].
    Info,
    /// [`NodeAnswer::Links`]: one for each other member of the roster.
    Links,
    /// [`NodeAnswer::Logs`]: the recent lines whose number is at least `from`, oldest first.
    Logs { vat: Option<String>, from: u64, limit: u32 },
    /// [`NodeAnswer::Done`], once the backup is synced.
    Backup { to: PathBuf },
    /// [`NodeAnswer::Done`]: reads the roster, the key and `[copies]` again, and closes connections made with withdrawn keys.
    Reload,
    /// [`NodeAnswer::Done`], at once: reloads when no command holds `roster.editing`, whether it has ended or been killed.
    ReloadAfterEdits,
    /// [`NodeAnswer::Roster`]: the one in force, in the form of `roster.toml`.
    Roster,
    /// [`NodeAnswer::Done`]: the process then ends, as it does on SIGTERM.
    Stop,
    /// [`NodeAnswer::HandingOver`]: asks the leader to pass the lead to this copy, or to the one that is least behind.
    HandOver { to: Option<u64> },
    /// [`NodeAnswer::Done`]: lets a restarted copy vote before it has heard from every other. If its disk has gone
    /// back in time, that can lose confirmed work.
    JoinWithoutTheOthers,
    /// [`NodeAnswer::Charter`]: the fingerprint of the charter that is in force, if there is one.
    Charter,
    /// [`NodeAnswer::Spread`]: exchanges charters with every member, and says of each why that failed, if it did.
    Spread,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "one answer is made at a time")]
pub enum NodeAnswer {
    Done,
    Info(NodeInfo),
    Links(Vec<LinkInfo>),
    Logs(Vec<LogLine>),
    Roster(String),
    Charter(Option<String>),
    Spread(Vec<(KernelId, Option<String>)>),
    HandingOver { to: u64 },
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: KernelId,
    pub name: String,
    /// The client port, as `http://HOST:PORT` or `https://HOST:PORT`.
    pub client_address: String,
    /// What an operator should look at now.
    pub alarms: Vec<String>,
    /// `None` for a kernel with one copy.
    #[serde(default)]
    pub copies: Option<CopiesInfo>,
    /// The age of the oldest confirmed work that the archive lacks. `None` unless this copy sends to one.
    #[serde(default)]
    pub archive_lag_ms: Option<u64>,
    /// The name, ports and TLS files that the process began with, which only a restart changes.
    #[serde(default)]
    pub started_as: Option<String>,
    /// While a backup is being made: how much is done, and the time left, in words.
    #[serde(default)]
    pub backup: Option<String>,
}

/// A kernel's copies, as one of them sees them.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct CopiesInfo {
    pub this: u64,
    pub role: CopyRole,
    pub leader: Option<u64>,
    pub term: u64,
    /// The copies that must answer before this one can rejoin.
    pub waiting_for: Vec<u64>,
    /// This one included.
    pub copies: Vec<CopyInfo>,
    /// This copy knows of a change to the roster that two copies have not yet saved.
    pub roster_unsaved: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyRole {
    Leader,
    Follower,
    /// It has not yet heard from every other copy, or has not caught up with them.
    Rejoining,
    /// Its store cannot be used.
    Down,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct CopyInfo {
    pub number: u64,
    pub voter: bool,
    pub reachable: bool,
    /// It is reachable, has finished rejoining, and has no trouble.
    pub sound: bool,
    /// Why it cannot do its job, such as a full disk.
    #[serde(default)]
    pub trouble: Option<String>,
    /// Committed entries that it has not acknowledged. Only the leader knows.
    pub behind: Option<u64>,
    /// While it is sent a checkpoint: how much it has, and the time left, in words.
    #[serde(default)]
    pub filling: Option<String>,
    /// The kernel's keys that it would admit after a restart, if it is another copy and has said.
    #[serde(default)]
    pub saved_keys: Option<Vec<String>>,
    /// The key that it last said it runs with, if it is another copy.
    #[serde(default)]
    pub key: Option<String>,
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct LinkInfo {
    pub id: KernelId,
    pub name: String,
    pub connected: bool,
    /// Redialling has slowed. Nothing was discarded.
    pub given_up: bool,
    pub last_error: Option<String>,
    /// The version of the peer protocol on the present connection.
    #[serde(default)]
    pub protocol: Option<u16>,
    /// As last timed on the present connection. Version 1 cannot time it.
    #[serde(default)]
    pub round_trip_us: Option<u64>,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub struct LogLine {
    pub number: u64,
    pub at: Time,
    pub vat: String,
    pub level: Level,
    pub text: String,
}
