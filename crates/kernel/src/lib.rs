//! The kernel: a deterministic state machine with no I/O, clock or threads.
//!
//! Its owner repeats one loop: give it inputs, call [`Kernel::work`], then [`Kernel::seal`]; append the record to
//! the log; and release that batch's outputs when the record, and every one before it, is durable. Whatever
//! [`Kernel::greet`] returns waits for the next seal in the same way, and whatever [`Kernel::outgoing`] returns
//! waits for the last one.
#![allow(unused_variables)]

pub mod admin;
mod api;

pub use api::*;
use vatkeep_abi::Vm;
use vatkeep_wire::{Ack, Batch, Hello, KernelId};

/// A kernel that is reading its log.
pub struct Recovery(());

impl Recovery {
    /// `storage` must stay at one checkpoint until [`Recovery::boot`] returns.
    pub fn new(storage: Box<dyn Storage>, vm: Box<dyn Vm>, limits: Limits, boot: Boot) -> Self {
        unimplemented!()
    }
    /// Applies the next record after the checkpoint.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), BootError> {
        unimplemented!()
    }
    /// `roster` is every other member. Seal before anything else: each boot starts a branch of history.
    pub fn boot(self, roster: &[KernelId]) -> Result<Kernel, BootError> {
        unimplemented!()
    }
}

/// Not `Send`: make it on the thread that runs it.
pub struct Kernel(());

impl Kernel {
    /// Sets the time for the inputs and work that follow.
    pub fn set_time(&mut self, now: Now) {
        unimplemented!()
    }
    pub fn set_roster(&mut self, roster: &[KernelId]) {
        unimplemented!()
    }
    /// Every request gets exactly one [`Output::Reply`], unless it is cancelled or the kernel is dropped.
    pub fn request(&mut self, id: RequestId, request: Request) {
        unimplemented!()
    }
    /// The client has gone. Its call carries on.
    pub fn cancel_request(&mut self, id: RequestId) {
        unimplemented!()
    }
    /// Our half of a handshake. Changes nothing.
    pub fn greet(&mut self, peer: KernelId) -> Hello {
        unimplemented!()
    }
    /// Completes a handshake, in place of any earlier connection. `ours` is what `greet` gave for this connection.
    pub fn connect(&mut self, peer: KernelId, ours: Hello, theirs: Hello) -> Result<(), LinkError> {
        unimplemented!()
    }
    /// Forgets what was received but not yet taken; the peer sends it again.
    pub fn disconnect(&mut self, peer: KernelId) {
        unimplemented!()
    }
    /// Holds a batch in memory until `work` takes its entries. The link bounds how much is held.
    pub fn receive(&mut self, peer: KernelId, batch: Batch) -> Result<(), LinkError> {
        unimplemented!()
    }
    pub fn acknowledge(&mut self, peer: KernelId, ack: Ack) -> Result<(), LinkError> {
        unimplemented!()
    }
    /// How many entries the peer says that it has not yet sent, for [`admin::Status::drain_s`].
    pub fn hear_backlog(&mut self, peer: KernelId, entries: u64) {
        unimplemented!()
    }
    /// How many entries this connection has not yet been given.
    pub fn backlog(&self, peer: KernelId) -> u64 {
        unimplemented!()
    }
    /// Bytes received from the peer and not yet taken.
    pub fn inbox_bytes(&self, peer: KernelId) -> usize {
        unimplemented!()
    }
    /// The next entries for this connection: about `room_bytes`, or one larger entry. Call it straight after `seal`.
    pub fn outgoing(&mut self, peer: KernelId, room_bytes: usize) -> Option<Batch> {
        unimplemented!()
    }
    pub fn want(&self, peer: KernelId) -> Want {
        unimplemented!()
    }
    /// Runs cranks and jobs for about `budget_us` of estimated work. Returns whether more is ready.
    pub fn work(&mut self, budget_us: u64) -> bool {
        unimplemented!()
    }
    /// Ends the batch. Changes that nothing waits for, such as a trimmed outbox, may be left for a later record.
    pub fn seal(&mut self) -> Sealed {
        unimplemented!()
    }
    /// The storage has moved to a later checkpoint, so cached rows can be let go.
    pub fn checkpointed(&mut self) {
        unimplemented!()
    }
    /// Checkpoints are too far behind. `work` does nothing and calls are refused until the next one.
    pub fn is_stalled(&self) -> bool {
        unimplemented!()
    }
    /// The `steady_us` at which to call `work` and `seal` even with no input.
    pub fn wake_at(&self) -> Option<u64> {
        unimplemented!()
    }
    pub fn status(&mut self) -> admin::Status {
        unimplemented!()
    }
    pub fn peers(&mut self) -> Vec<admin::PeerInfo> {
        unimplemented!()
    }
    /// Adds something that the node did, such as a backup, to the record of admin actions.
    pub fn record_action(&mut self, what: String) {
        unimplemented!()
    }
}
