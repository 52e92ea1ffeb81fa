//! A kernel as a process: its directory, threads, sockets and TLS around one [`vatkeep_engine::Engine`].

mod backend;
mod backup;
mod boot;
mod carrier;
mod commit;
mod config;
pub mod connect;
mod cores;
mod dir;
mod event_loop;
mod figures;
pub mod files;
mod keeper;
mod key;
mod logs;
mod mailbox;
mod names;
mod outlets;
mod pipe;
mod process;
mod queries;
mod roster;
mod running;
mod shared;
mod sockets;
mod stalls;
mod tls;

pub use backup::{backup_stopped, restore};
pub use config::{ClientTls, Config, Copies, CopyMember, LinkSettings};
pub use cores::avoid_interrupted_core;
pub use dir::{Dir, DirLock};
pub use key::{Key, ParseKeyError, PublicKey, random};
pub use names::Names;
pub use process::{run, run_on};
pub use roster::{History, Member, Roster, Withdrawn};
pub use tls::Members;
