//! What one copy can tell an operator.

use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub this: u64,
    pub role: Role,
    pub leader: Option<u64>,
    pub term: u64,
    pub last_index: u64,
    pub committed_index: u64,
    /// Every member and every wanted copy, this one included.
    pub copies: Vec<CopyStatus>,
    /// The copies that must answer before this one can rejoin.
    pub waiting_for: Vec<u64>,
    /// Set unless three copies are sound and none is waiting to be replaced. It says what to do.
    pub alarm: Option<String>,
    /// Since this process started.
    pub elections_won: u64,
    pub checkpoints_received: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    /// It has not yet heard from every other copy, or has not caught up with them.
    Rejoining,
    /// Its store cannot be opened.
    #[default]
    Down,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    pub number: u64,
    pub voter: bool,
    pub reachable: bool,
    /// It is reachable, and has finished rejoining.
    pub sound: bool,
    /// Committed entries that it has not acknowledged. Only the leader knows.
    pub behind: Option<u64>,
}
