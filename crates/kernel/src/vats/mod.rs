//! The owner of vats: their code, queues, maps, suspended calls and alarms, and what happens to their objects and promises.
//!
//! A [`VatPart`] is that state, and others can only read it. All that changes it is a method of [`VatStep`], whose fields
//! are all that such a step can touch.

mod alarms;
mod consequences;
mod crank;
mod garbage;
mod grants;
mod group_end;
mod holds;
mod needs;
mod objects;
mod overtaking;
mod promises;
mod queue;
mod reads;
mod route;
mod shedding;
mod suspend;
mod withheld;

use std::{collections::VecDeque, ops::Deref, rc::Rc};

use vatkeep_abi::{Code, CodeId, Vm};

use self::crank::{Act, Runner};
use crate::{
    Kernel, Limits, Output,
    admin::Counters,
    clients::ClientPart,
    clock::Clock,
    commit::Log,
    graph::{Graph, Way},
    history::Past,
    mail::{Mail, ToKernel, ToVats},
    peers::{PairRows, Peers},
    policy::Policy,
    schedule::Stopwatch,
    secrets::Secrets,
    state::{
        Backing, Consequence, Decider, Ids, ObjectId, PromiseId, Report, Slot, Tagged, VatId, VatRows,
        VatTables, Work,
    },
    timers::Timers,
    waits::{Probing, Waits},
};

pub(crate) use self::{
    crank::{Cause, Obstacle},
    grants::{address, no_such_grant},
    promises::overdue,
    queue::Vats,
    suspend::sent_method,
};

pub(crate) struct VatPart {
    vats: Vats,
    db: VatTables,
    runner: Runner,
    agenda: Agenda,
}

/// What is left of the step that is under way. Between steps it is empty.
#[derive(Default)]
struct Agenda {
    /// What a crank did after posting urgent mail.
    acts: VecDeque<Act>,
    /// What the step must then do to promises. A queue, since chains of them can be any length.
    consequences: VecDeque<Consequence>,
    /// The place of the stored one that is being carried out.
    vacant_place: Option<u64>,
    /// The result of the client's call that is being taken in, while that may be only a read.
    unstored_result: Option<PromiseId>,
}

impl Deref for VatPart {
    type Target = Vats;

    fn deref(&self) -> &Vats {
        &self.vats
    }
}

impl VatPart {
    pub fn new(vm: Box<dyn Vm>, backing: &Rc<Backing>) -> Self {
        Self {
            vats: Vats::default(),
            db: VatTables::new(backing),
            runner: Runner::new(vm),
            agenda: Agenda::default(),
        }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> impl Iterator<Item = Tagged<'_>> {
        self.db.tagged()
    }

    #[inline]
    pub fn rows(&mut self) -> VatRows<'_> {
        self.db.rows()
    }

    pub fn reader(&mut self) -> VatReader<'_> {
        VatReader { vats: &self.vats, db: &mut self.db }
    }

    pub fn code_of(&self, vat: VatId) -> CodeId {
        self.runner.codes[self.vats[vat].row.code.0 as usize].0
    }

    /// Those that are stored, and have yet to run or to finish.
    pub fn unfinished_calls(&self) -> u64 {
        self.db.suspended.len() + self.db.tasks.len() + self.db.behind.len()
    }

    #[inline]
    pub fn has_acts(&self) -> bool {
        !self.agenda.acts.is_empty()
    }

    #[inline]
    pub fn has_consequences(&self) -> bool {
        !self.agenda.consequences.is_empty()
    }

    /// Whether earlier steps have left [`consequences`] that must be carried out before any other step.
    #[inline]
    pub fn has_put_off(&self) -> bool {
        !self.db.consequences.is_empty()
    }

    /// Returns the vat that was last given a task, since this was last asked.
    #[inline]
    pub fn forget_queued(&mut self) -> Option<VatId> {
        self.vats.last_queued.take()
    }
}

/// The vats and their rows, for work that runs alone and only reads them.
pub(crate) struct VatReader<'a> {
    pub vats: &'a Vats,
    db: &'a mut VatTables,
}

impl VatReader<'_> {
    pub fn rows(&mut self) -> VatRows<'_> {
        self.db.rows()
    }
}

/// In order: what it owns, what it only reads, what is lent to one step at a time, and what each thread will have its own of.
pub(crate) struct VatStep<'a> {
    vats: &'a mut Vats,
    db: &'a mut VatTables,
    runner: &'a mut Runner,
    agenda: &'a mut Agenda,

    limits: &'a Limits,
    clock: &'a Clock,
    past: Past<'a>,
    peers: &'a Peers,
    pair_rows: PairRows<'a>,
    clients: &'a ClientPart,

    graph: &'a mut Graph,
    timers: &'a mut Timers,

    ids: &'a mut Ids,
    secrets: &'a mut Secrets,
    log: &'a mut Log,
    waits: &'a mut Waits,
    counters: &'a mut Counters,
    outputs: &'a mut Vec<Output>,
    mail: &'a mut Mail,
    stopwatch: &'a mut Stopwatch,
}

impl<'a> VatStep<'a> {
    #[inline]
    pub fn of(kernel: &'a mut Kernel) -> Self {
        let VatPart { vats, db, runner, agenda } = &mut kernel.vats;
        let Kernel {
            limits,
            clock,
            peers,
            clients,
            graph,
            timers,
            ids,
            secrets,
            log,
            waits,
            counters,
            outputs,
            mail,
            stopwatch,
            ..
        } = kernel;
        let (past, pair_rows) = (Past::new(&kernel.history), PairRows::new(&kernel.db));
        Self {
            vats,
            db,
            runner,
            agenda,
            limits,
            clock,
            past,
            peers,
            pair_rows,
            clients,
            graph,
            timers,
            ids,
            secrets,
            log,
            waits,
            counters,
            outputs,
            mail,
            stopwatch,
        }
    }

    pub fn take_mail(&mut self, mail: ToVats) {
        match mail {
            ToVats::Stuck(id) => self.reject_stuck(id),
            ToVats::Rouse(id) => self.want_outcome(id),
            ToVats::Call { way, call, result, key: None } => self.admit_keyless(result, way, call),
            ToVats::Call { way, call, result, key: Some(key) } => {
                self.create_promise(result, Decider::Queued, Some(Report::Client(key)));
                self.admit_for_client(way, call);
            }
        }
    }

    #[inline]
    fn policy(&self) -> Policy<'_> {
        Policy {
            limits: self.limits,
            clock: self.clock,
            log: self.log,
            waits: self.waits,
            vats: self.vats,
            peers: self.peers,
        }
    }

    #[inline]
    fn way(&mut self, target: Slot) -> Way {
        self.graph.way(target, self.vats, self.peers)
    }

    #[inline]
    fn breakage(&mut self, id: ObjectId) -> Option<Code> {
        self.graph.breakage(id, self.vats, self.peers)
    }

    fn add_job(&mut self, work: Work) {
        self.mail.kernel.push_back(ToKernel::Job(work));
    }
}

impl Probing for VatStep<'_> {
    #[inline]
    fn waits(&mut self) -> &mut Waits {
        self.waits
    }
}
