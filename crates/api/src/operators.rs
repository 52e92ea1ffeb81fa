//! Named operators, what each role may ask, and the commands that are run at a kernel for them.

use std::{
    fmt::{self, Write},
    str::FromStr,
};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatkeep_requests::admin::Command;

use crate::{admin::AdminRequest, node::NodeCommand};

/// Each may do all that the one before it may.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Sees health, and nothing of what is in a call.
    Viewer,
    /// Reads every record, and changes nothing.
    Auditor,
    /// Calls vats, and learns no root's URL.
    Operator,
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(text.into()).map_err(|_| "the roles are viewer, auditor, operator and admin")
    }
}

impl Role {
    /// The least that may ask this. Whatever is not named here is an admin's alone.
    pub fn needed_for(request: &AdminRequest) -> Self {
        use {AdminRequest as R, Command as C, NodeCommand as N};
        match request {
            R::Ready | R::ToLeader | R::Node(N::Info | N::Links | N::Roster | N::Charter) => Self::Viewer,
            R::Kernel(C::Status | C::Vats | C::Peers | C::Waits | C::Calls { .. } | C::Outbox { .. }) => {
                Self::Viewer
            }
            R::Kernel(C::Promises { .. } | C::Promise { .. } | C::Breaks { .. }) => Self::Viewer,
            R::Kernel(C::DeadLetters { export: false, .. }) => Self::Viewer,
            R::Kernel(C::Actions { .. } | C::Head | C::Urls { .. } | C::DeadLetters { .. }) => Self::Auditor,
            R::Kernel(C::Find { .. } | C::FindUnawaited { .. } | C::Why { .. }) => Self::Auditor,
            R::Kernel(C::LostUrls { .. }) => Self::Auditor,
            R::Node(N::Logs { .. }) | R::SignRecord | R::Prove { .. } => Self::Auditor,
            R::Operators(changes) if changes.is_empty() => Self::Auditor,
            R::Kernel(C::Root { stand_in: true, .. } | C::RevokeUrl { .. } | C::Audit { .. }) => {
                Self::Operator
            }
            R::Kernel(C::RetryCall { .. } | C::CancelCall { .. }) => Self::Operator,
            R::Kernel(C::PinUrl { .. } | C::KeepUrls | C::DismissLostUrls { .. }) => Self::Operator,
            R::Line(_) | R::Backup | R::Node(N::HandOver { .. }) => Self::Operator,
            R::Run(invocation) => Self::needed_to_run(&invocation.command),
            _ => Self::Admin,
        }
    }

    /// For a command that uses the kernel's directory.
    pub fn needed_to_run(command: &str) -> Self {
        match command {
            "member list" | "member card" | "key show" | "copies status" | "archive list" => Self::Viewer,
            "operator access" | "charter show" | "charter log" | "charter invite" => Self::Viewer,
            "archive verify" => Self::Auditor,
            "copies hand-over" => Self::Operator,
            _ => Self::Admin,
        }
    }
}

/// One operator's key.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pass {
    pub name: String,
    pub key: String,
    pub role: Role,
    /// Of two accounts of one key, the one with more changes stands.
    #[serde(default)]
    pub changes: u32,
    /// For good.
    #[serde(default)]
    pub withdrawn: bool,
}

/// A command line that needs the kernel's directory, with what it reads from its operator's machine.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Invocation {
    /// Such as `member add`.
    pub command: String,
    pub arguments: Vec<String>,
    /// Random. It names the folder that holds `files` while the command runs.
    pub number: u64,
    pub files: Vec<SentFile>,
    pub stdin: ByteBuf,
    /// Only [`Invocation::VARIABLES`] are heeded.
    pub variables: Vec<(String, String)>,
}

impl Invocation {
    pub const VARIABLES: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
    /// Tells the command its folder, and so that it is run for someone elsewhere.
    pub const FOLDER_VARIABLE: &str = "VATKEEP_SENT";
    pub const FOLDER_PREFIX: &str = ".sent-";

    /// From the kernel's directory.
    pub fn folder(&self) -> String {
        format!("{}{:016x}", Self::FOLDER_PREFIX, self.number)
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct SentFile {
    pub path: std::path::PathBuf,
    /// `None` for a directory.
    pub bytes: Option<ByteBuf>,
}

impl AdminRequest {
    /// Its name alone, which is never a secret.
    pub fn kind(&self) -> String {
        struct FirstWord(String);
        impl Write for FirstWord {
            fn write_str(&mut self, word: &str) -> fmt::Result {
                self.0 = word.into();
                Err(fmt::Error)
            }
        }
        let mut name = FirstWord(String::new());
        let _stopped = match self {
            Self::Run(invocation) => return format!("{:.40}", invocation.command),
            Self::Line(_) => return "Call".into(),
            Self::Kernel(command) => write!(name, "{command:?}"),
            Self::Node(command) => write!(name, "{command:?}"),
            other => write!(name, "{other:?}"),
        };
        name.0
    }
}
