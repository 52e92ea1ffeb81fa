//! What one copy can tell an operator.

use std::fmt;

use serde::{Deserialize, Serialize};
use vatkeep_store::{Error, Progress};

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
    /// The latest [`crate::Config::incarnation_to_end`] of the other copies that answer.
    pub incarnation_to_end: Option<u64>,
    /// The log was founded with [`crate::Config::is_first_run`].
    pub is_first_log: bool,
    /// Some copy's memory vouches for the log. Otherwise every disk may have gone back, and only the members could tell.
    pub has_stayed_up: bool,
    /// Set unless every copy is sound and none is waiting to be replaced. It says what to do.
    pub alarm: Option<String>,
    /// Since this process started.
    pub elections_won: u64,
    pub checkpoints_received: u64,
    /// Times that this copy's disk failed, filled or hung.
    pub disk_errors: u64,
}

/// Why a copy that answers is not sound. The order is part of the format of messages.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Trouble {
    Full,
    Failing,
    Hung,
    Damaged,
    Stuck,
    /// See [`crate::Core::step_aside`].
    Unfit,
    Expired,
}

impl Trouble {
    pub fn is_of_disk(self) -> bool {
        matches!(self, Self::Full | Self::Failing | Self::Hung | Self::Damaged)
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Full => "its disk is full",
            Self::Failing => "its disk is failing",
            Self::Hung => "its disk has hung",
            Self::Damaged => "its store is damaged",
            Self::Stuck => "its kernel is stuck",
            Self::Unfit => "its machine could not run a vat",
            Self::Expired => "its certificate for clients has expired, or is not valid yet",
        })
    }
}

impl From<&Error> for Trouble {
    fn from(error: &Error) -> Self {
        match error {
            Error::Damaged(_) => Self::Damaged,
            _ if error.is_disk_full() => Self::Full,
            _ => Self::Failing,
        }
    }
}

impl Status {
    pub fn own_trouble(&self) -> Option<Trouble> {
        self.copies.iter().find(|copy| copy.number == self.this)?.trouble
    }

    /// For a copy whose store is closed or does not answer, and which therefore hears nothing of the others.
    pub(crate) fn go_down(&mut self, numbers: &[u64], trouble: Trouble, alarm: String) {
        let describe = |&number: &u64| CopyStatus {
            number,
            voter: self.copies.iter().any(|copy| copy.number == number && copy.voter),
            reachable: number == self.this,
            sound: false,
            trouble: (number == self.this).then_some(trouble),
            has_archive: None,
            behind: None,
            filling: None,
        };
        self.copies = numbers.iter().map(describe).collect();
        (self.role, self.leader, self.alarm) = (Role::Down, None, Some(alarm));
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    /// It has not yet heard from every other copy, or has not caught up with them.
    Rejoining,
    /// Its store cannot be used.
    #[default]
    Down,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    pub number: u64,
    pub voter: bool,
    pub reachable: bool,
    /// It is reachable, has finished rejoining, has caught up, and has no trouble.
    pub sound: bool,
    pub trouble: Option<Trouble>,
    /// See [`crate::Config::has_archive`]. `None` if it has not said.
    pub has_archive: Option<bool>,
    /// Committed entries that it has not acknowledged. Only the leader knows.
    pub behind: Option<u64>,
    /// While it is sent a checkpoint.
    pub filling: Option<Progress>,
}
