//! The owner of history: who this kernel is, which incarnations of others count, and whether this store may serve.
//!
//! A [`History`] is that state, and others can only read it. All that changes it is a method of [`HistoryStep`]. It never
//! touches a pair or a client: a change of mode reaches them by mail. Its tables stay in memory, so no step of it waits.

mod confirmation;
mod contests;
mod hello;
mod marks;
mod members;
mod names;
mod past;
mod restores;
mod start;
mod succession;

use vatkeep_wire::{Incarnation, KernelId};

use crate::{
    Kernel, Output,
    admin::Mode,
    clock::Clock,
    mail::{Mail, ToKernel},
    peers::Peers,
    secrets::Secrets,
    state::{Group, HistoryTables, Identity},
};

pub(crate) use self::names::Names;
pub(crate) use self::{hello::Verdict, members::Members, past::Past, restores::Found};

pub struct History {
    /// Its mode is the stored one, unless [disputes](succession) fence the kernel.
    identity: Identity,
    db: HistoryTables,
    members: Members,
    round: confirmation::Round,
    succession: succession::Succession,
}

impl History {
    /// For logging, replaying and evicting rows.
    pub(crate) fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    #[inline]
    pub fn id(&self) -> KernelId {
        self.identity.id
    }

    #[inline]
    pub fn incarnation(&self) -> Incarnation {
        self.identity.incarnation
    }

    #[inline]
    pub fn is_running(&self) -> bool {
        self.identity.mode == Mode::Running
    }

    fn is_fenced(&self) -> bool {
        matches!(self.identity.mode, Mode::Fenced { .. })
    }

    #[inline]
    pub(crate) fn members(&self) -> &Members {
        &self.members
    }
}

/// In order: what it owns, what it only reads, and what is lent to one step at a time.
pub(crate) struct HistoryStep<'a> {
    own: &'a mut History,

    clock: &'a Clock,
    peers: &'a Peers,
    /// How many records have been sealed.
    position: u64,

    secrets: &'a mut Secrets,
    outputs: &'a mut Vec<Output>,
    mail: &'a mut Mail,
}

impl<'a> HistoryStep<'a> {
    #[inline]
    pub fn of(kernel: &'a mut Kernel) -> Self {
        let Kernel { history, clock, peers, meta, secrets, outputs, mail, .. } = kernel;
        Self { own: history, clock, peers, position: meta.position, secrets, outputs, mail }
    }

    fn alarm(&mut self, text: String) {
        self.outputs.push(Output::Alarm(text));
    }

    fn set_mode(&mut self, mode: Mode) {
        self.enter(mode);
        self.own.db.identity.put(0, self.own.identity.clone());
    }

    /// Puts a mode in force without storing it.
    fn enter(&mut self, mode: Mode) {
        if let Mode::Fenced { by } = mode {
            self.alarm(format!(
                "fenced: peer {by} has seen history that this store lacks; bring the newer store or start a new incarnation"
            ));
            self.mail.kernel.push_back(ToKernel::Fence);
        }
        self.mail.kernel.push_back(ToKernel::NewMode);
        self.own.identity.mode = mode;
    }
}
