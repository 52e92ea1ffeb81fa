//! What a driver may tell or ask the kernel, besides requests and connections.

use vatkeep_kernel::{
    ErrandId, Kernel,
    admin::{PeerInfo, Status},
    census::Plant,
};
use vatkeep_wire::{KernelId, Token};

use crate::Engine;

/// Reads. These have not passed the gate: show clients only what [`crate::Action::Reply`] carries.
impl Engine {
    pub fn kernel(&self) -> &Kernel {
        &self.kernel
    }

    pub fn status(&mut self) -> Status {
        self.kernel.status()
    }

    pub fn peers(&mut self) -> Vec<PeerInfo> {
        self.kernel.peers()
    }

    pub fn roster_amendments(&mut self) -> Option<&[u8]> {
        self.kernel.roster_amendments()
    }

    pub fn cached_row_bytes(&mut self) -> usize {
        self.kernel.cached_row_bytes()
    }
}

/// Inputs, each as the [`Kernel`]'s method of the same name.
impl Engine {
    /// The kernel, for an input that must be followed by work and a seal.
    pub fn kernel_mut(&mut self) -> &mut Kernel {
        self.is_ready = true;
        &mut self.kernel
    }

    pub fn checkpointed(&mut self) {
        self.kernel_mut().checkpointed();
    }

    pub fn errand_done(&mut self, id: ErrandId) {
        self.kernel_mut().errand_done(id);
    }

    pub fn knows_any_url(&mut self, tokens: &[Token]) -> Option<bool> {
        self.kernel_mut().knows_any_url(tokens)
    }

    pub fn set_space_low(&mut self, is_low: bool) {
        self.kernel_mut().set_space_low(is_low);
    }

    pub fn set_row_cache_bytes(&mut self, bytes: usize) {
        self.kernel_mut().set_row_cache_bytes(bytes);
    }

    pub fn probe_store(&mut self) -> bool {
        self.kernel_mut().probe_store()
    }

    pub fn record_action(&mut self, what: String) {
        self.kernel_mut().record_action(what);
    }

    pub fn set_roster_amendments(&mut self, bytes: Vec<u8>) {
        self.kernel_mut().set_roster_amendments(bytes);
    }

    pub fn recorded_files(&mut self) -> Option<&[u8]> {
        self.kernel.recorded_files()
    }

    pub fn set_recorded_files(&mut self, bytes: Vec<u8>) {
        self.kernel_mut().set_recorded_files(bytes);
    }

    pub fn set_names(&mut self, members: &[(KernelId, &str)]) {
        self.kernel_mut().set_names(members);
    }

    pub fn recall_retirement(&mut self, peer: KernelId) {
        self.kernel_mut().recall_retirement(peer);
    }

    pub fn greet_every_member(&mut self) {
        self.kernel_mut().greet_every_member();
    }

    /// Only for simulators.
    pub fn plant_difference(&mut self, peer: KernelId, plant: Plant) -> bool {
        self.kernel_mut().plant_difference(peer, plant)
    }
}
