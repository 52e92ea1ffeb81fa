//! A network of real kernel processes on this machine, for `vatkeep up`, the demo, drills, benchmarks and tests.
//!
//! [`Network::create`] makes the directories, [`Network::route`] may then send links through proxies, and
//! [`Network::start_all`] starts the processes. No process outlives the [`Network`], even if its owner is killed.
#![allow(unused_variables, dead_code)]

mod options;
mod ports;
mod process;

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::Result;
pub use options::{Options, Program, Slot, Spread};
pub use ports::Ports;
pub use process::{Group, Process, Usage};
use vatkeep_kernel::admin::{Answer, Command, Status};
use vatkeep_wire::{KernelId, Token};

/// Where a slot listens.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    pub peer: SocketAddr,
    pub client: SocketAddr,
    pub copies: SocketAddr,
}

/// `Send + Sync`. Also, once the client crate exists: `client(kernel) -> vatkeep_client::Client` (knows all
/// copies) and `admin(slot) -> vatkeep_client::Admin`.
pub struct Network(());

impl Network {
    /// Makes directories, keys and rosters. Starts nothing.
    pub fn create(options: Options) -> Result<Self> {
        unimplemented!()
    }
    /// `create`, then `start_all`.
    pub async fn launch(options: Options) -> Result<Self> {
        unimplemented!()
    }
    pub fn root(&self) -> &Path {
        unimplemented!()
    }
    pub fn kernels(&self) -> usize {
        unimplemented!()
    }
    pub fn copies(&self) -> usize {
        unimplemented!()
    }
    /// The slots on this machine.
    pub fn slots(&self) -> Vec<Slot> {
        unimplemented!()
    }
    pub fn id(&self, kernel: usize) -> KernelId {
        unimplemented!()
    }
    pub fn dir(&self, slot: impl Into<Slot>) -> PathBuf {
        unimplemented!()
    }
    pub fn store_dir(&self, slot: impl Into<Slot>) -> PathBuf {
        unimplemented!()
    }
    /// The file that takes the process's stdout and stderr.
    pub fn log(&self, slot: impl Into<Slot>) -> PathBuf {
        unimplemented!()
    }
    pub fn addresses(&self, slot: impl Into<Slot>) -> Addresses {
        unimplemented!()
    }
    /// From its next start, `from` dials `via` to reach `to`: the peer port of another kernel, or the copies port
    /// of another copy of its own. A link has two directions of dialling; route both.
    pub fn route(&self, from: impl Into<Slot>, to: impl Into<Slot>, via: SocketAddr) {
        unimplemented!()
    }
    /// Arguments that go before the directory from the slot's next start.
    pub fn set_args(&self, slot: impl Into<Slot>, args: Vec<OsString>) {
        unimplemented!()
    }

    /// Starts every slot that is not running, and waits until every kernel takes calls.
    pub async fn start_all(&self) -> Result<()> {
        unimplemented!()
    }
    /// Starts the process and returns at once.
    pub fn start(&self, slot: impl Into<Slot>) -> Result<()> {
        unimplemented!()
    }
    /// Waits until the kernel answers its operator, and says which copy leads. Fails if its processes have ended.
    pub async fn ready(&self, kernel: usize) -> Result<Slot> {
        unimplemented!()
    }
    /// The copy that leads now, if one says so promptly.
    pub async fn leader(&self, kernel: usize) -> Option<Slot> {
        unimplemented!()
    }
    /// SIGKILL. The process is gone on return.
    pub fn kill(&self, slot: impl Into<Slot>) {
        unimplemented!()
    }
    /// SIGTERM, then waits for the process to end.
    pub async fn stop(&self, slot: impl Into<Slot>) -> Result<ExitStatus> {
        unimplemented!()
    }
    pub async fn stop_all(&self) -> Result<()> {
        unimplemented!()
    }
    pub fn pause(&self, slot: impl Into<Slot>) {
        unimplemented!()
    }
    pub fn resume(&self, slot: impl Into<Slot>) {
        unimplemented!()
    }
    pub fn pid(&self, slot: impl Into<Slot>) -> Option<u32> {
        unimplemented!()
    }
    /// How the process ended, if it did so by itself.
    pub fn exit_status(&self, slot: impl Into<Slot>) -> Option<ExitStatus> {
        unimplemented!()
    }
    /// Over all the slot's processes so far.
    pub fn usage(&self, slot: impl Into<Slot>) -> Usage {
        unimplemented!()
    }

    /// Kills the process and empties its store.
    pub fn wipe(&self, slot: impl Into<Slot>) -> Result<()> {
        unimplemented!()
    }
    /// The operator's explicit step: the next start begins a new incarnation, on whatever the store holds.
    pub fn new_incarnation(&self, slot: impl Into<Slot>) -> Result<()> {
        unimplemented!()
    }
    /// A crash-consistent image of the store, taken with the process paused.
    pub fn save_disk(&self, slot: impl Into<Slot>, image: &Path) -> Result<()> {
        unimplemented!()
    }
    /// Kills the process and puts an image's bytes back into the same files, as a disk that rolls back would.
    pub fn roll_back_disk(&self, slot: impl Into<Slot>, image: &Path) -> Result<()> {
        unimplemented!()
    }
    pub fn disk_bytes(&self, slot: impl Into<Slot>) -> Result<u64> {
        unimplemented!()
    }

    /// Runs an operator's command on the leading copy.
    pub async fn command(&self, kernel: usize, command: Command) -> Result<Answer> {
        unimplemented!()
    }
    pub async fn status(&self, kernel: usize) -> Result<Status> {
        unimplemented!()
    }
    /// Returns the token of the vat's root. `args` is a JSON array.
    pub async fn deploy(
        &self,
        kernel: usize,
        vat: &str,
        module: &[u8],
        args: serde_json::Value,
    ) -> Result<Token> {
        unimplemented!()
    }
    /// Gives kernel `to` a first reference to the object behind `home`'s token.
    pub async fn introduce(&self, home: usize, token: Token, to: usize) -> Result<Token> {
        unimplemented!()
    }
}
