//! A network of real kernel processes on this machine, for `vatkeep up`, the demo, drills, benchmarks and tests.
//!
//! [`Network::create`] makes the directories, [`Network::route`] may then send links through proxies, and
//! [`Network::start_all`] starts the processes. No process outlives the [`Network`], even if its owner is killed.

mod access;
mod control;
mod disks;
mod layout;
mod object;
mod options;
mod placement;
mod ports;
mod process;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
pub use layout::Addresses;
use layout::Layout;
pub use nix::sys::signal::Signal;
pub use object::Object;
pub use options::{Options, Program, Slot, Spread};
use parking_lot::{Mutex, MutexGuard};
pub use placement::Placement;
pub use ports::Ports;
pub use process::{Group, Process, Usage};
use vatkeep_node::{Config, Dir};
use vatkeep_wire::KernelId;

/// Naming a slot that is on another machine, in a method that needs its directory or process, is a bug and panics.
pub struct Network {
    // In this order, processes are reaped before their directories go and their ports are freed.
    slots: BTreeMap<Slot, Mutex<SlotState>>,
    group: Group,
    layout: Layout,
    program: Program,
}

#[derive(Default)]
struct SlotState {
    process: Option<Process>,
    /// Of the processes before this one.
    earlier: Usage,
    /// In place of the network's.
    program: Option<Program>,
    args: Vec<OsString>,
    routes: BTreeMap<Slot, SocketAddr>,
}

impl Network {
    /// Makes directories, keys and rosters, or takes over those already in [`Options::dir`]. Starts nothing.
    pub fn create(options: Options) -> Result<Self> {
        let layout = Layout::create(&options)?;
        let slots = layout.here().into_iter().map(|slot| (slot, Mutex::default())).collect();
        Ok(Self { slots, group: Group::new()?, layout, program: options.program })
    }

    /// [`Network::create`], then [`Network::start_all`].
    pub async fn launch(options: Options) -> Result<Self> {
        let network = Self::create(options)?;
        network.start_all().await?;
        Ok(network)
    }

    /// How many kernels the network in a directory has, if one is there.
    pub fn kernels_in(root: &Path) -> Result<Option<usize>> {
        layout::kernels_in(root)
    }

    pub fn root(&self) -> &Path {
        &self.layout.root
    }

    pub fn kernels(&self) -> usize {
        self.layout.ids.len()
    }

    pub fn copies(&self) -> usize {
        self.layout.copies
    }

    /// The slots on this machine.
    pub fn slots(&self) -> Vec<Slot> {
        self.slots.keys().copied().collect()
    }

    /// The index in [`Spread::hosts`] of a slot's machine.
    pub fn place(&self, slot: impl Into<Slot>) -> usize {
        self.layout.place(slot.into())
    }

    pub fn id(&self, kernel: usize) -> KernelId {
        self.layout.ids[kernel]
    }

    pub fn dir(&self, slot: impl Into<Slot>) -> PathBuf {
        self.layout.dir(slot.into())
    }

    pub fn store_dir(&self, slot: impl Into<Slot>) -> PathBuf {
        self.kernel_dir(slot).store_path()
    }

    /// The file that takes the process's stdout and stderr.
    pub fn log(&self, slot: impl Into<Slot>) -> PathBuf {
        self.dir(slot).join("kernel.log")
    }

    /// The last lines of [`Network::log`], for an error message.
    pub fn log_tail(&self, slot: impl Into<Slot>) -> String {
        let bytes = std::fs::read(self.log(slot)).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(15)..].join("\n")
    }

    pub fn addresses(&self, slot: impl Into<Slot>) -> Addresses {
        self.layout.addresses(slot.into())
    }

    /// A loopback address for the caller to listen on, reserved as long as the network lasts.
    pub fn spare_address(&self) -> Result<SocketAddr> {
        self.layout.ports.lock().take()
    }

    /// Edits a slot's `kernel.toml`, for its next start.
    pub fn configure(&self, slot: impl Into<Slot>, edit: impl FnOnce(&mut Config)) -> Result<()> {
        layout::configure(&self.kernel_dir(slot), edit)
    }

    /// From its next start, every kernel dials `via` to reach the peer port of `slot`, which may be on any machine.
    pub fn advertise(&self, slot: impl Into<Slot>, via: SocketAddr) {
        self.layout.advertise(slot.into(), via);
    }

    /// From its next start, `from` dials `via` to reach `to`: the peer port of another kernel, or the copies port
    /// of another copy of its own. Either end may dial a link, so route both.
    pub fn route(&self, from: impl Into<Slot>, to: impl Into<Slot>, via: SocketAddr) {
        self.state(from).routes.insert(to.into(), via);
    }

    /// The program that a slot runs from its next start.
    pub fn set_program(&self, slot: impl Into<Slot>, program: Program) {
        self.state(slot).program = Some(program);
    }

    /// Arguments that go before the directory, from the slot's next start.
    pub fn set_args(&self, slot: impl Into<Slot>, args: Vec<OsString>) {
        self.state(slot).args = args;
    }

    fn kernel_dir(&self, slot: impl Into<Slot>) -> Dir {
        Dir::new(self.dir(slot))
    }

    fn state(&self, slot: impl Into<Slot>) -> MutexGuard<'_, SlotState> {
        let slot = slot.into();
        self.slots.get(&slot).unwrap_or_else(|| panic!("{slot} is not on this machine")).lock()
    }

    fn copies_here(&self, kernel: usize) -> Vec<Slot> {
        self.layout.copies_of(kernel).filter(|slot| self.slots.contains_key(slot)).collect()
    }
}

#[cfg(test)]
mod tests;
