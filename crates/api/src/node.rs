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
    /// [`NodeAnswer::Done`]: reads the roster and the key again, and closes connections made with withdrawn keys.
    Reload,
    /// [`NodeAnswer::Done`]: the process then ends, as it does on SIGTERM.
    Stop,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeAnswer {
    Done,
    Info(NodeInfo),
    Links(Vec<LinkInfo>),
    Logs(Vec<LogLine>),
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: KernelId,
    pub name: String,
    /// The client port, as `http://HOST:PORT` or `https://HOST:PORT`.
    pub client_address: String,
    /// What an operator should look at now.
    pub alarms: Vec<String>,
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct LinkInfo {
    pub id: KernelId,
    pub name: String,
    pub connected: bool,
    /// Redialling has slowed. Nothing was discarded.
    pub given_up: bool,
    pub last_error: Option<String>,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub struct LogLine {
    pub number: u64,
    pub at: Time,
    pub vat: String,
    pub level: Level,
    pub text: String,
}
