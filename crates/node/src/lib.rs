//! A kernel as a process: its directory, threads, sockets and TLS around one [`vatkeep_engine::Engine`].
#![allow(dead_code)]

mod config;
mod dir;
pub mod files;
mod key;
mod roster;

pub use config::{ClientTls, Config, Copies, CopyMember, LinkSettings};
pub use dir::{Dir, DirLock};
pub use key::{Key, ParseKeyError, PublicKey, random};
pub use roster::{Member, Roster};

/// Runs the kernel until SIGTERM, SIGINT or a `Stop` command. SIGHUP reloads the roster and the key.
pub fn run(_dir: &Dir) -> anyhow::Result<()> {
    unimplemented!()
}
