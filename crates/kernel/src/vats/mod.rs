//! The owner of vats: their code, queues, maps, suspended calls and alarms, and what happens to their objects and promises.
//!
//! A [`VatPart`] is that state, and others can only read it. All that changes it is a method of [`VatStep`], whose fields
//! are all that such a step can touch.

mod alarms;
pub(crate) mod batches;
mod consequences;
mod crank;
mod deeds;
mod embargo;
mod from_peers;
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
mod waited;
mod withheld;

use std::{collections::VecDeque, ops::Deref, rc::Rc};

use vatkeep_abi::{Code, CodeId, Vm};

use self::crank::{Act, Runner};
use crate::{
    clients::ClientPart,
    graph::Graph,
    mail::{FollowUp, Need, ToKernel, ToVats},
    peers::{PairRows, Peers},
    schedule::Stopwatch,
    state::{
        Backing, Consequence, Decider, Group, Listener, ObjectId, PairId, PromiseId, ReplyTo, Report, VatId,
        VatRows, VatTables, Work,
    },
    step::{ReadOnly, step},
};

pub use self::crank::{Crew, Stint, Tools};
pub(crate) use self::{
    batches::{Offer, item},
    crank::{Cause, Obstacle, read_program_row},
    grants::{address, no_such_grant},
    objects::Watched,
    promises::overdue,
    queue::Vats,
    suspend::sent_method,
};
pub(crate) use grants::grant_key;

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
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    #[inline]
    pub fn rows(&mut self) -> VatRows<'_> {
        self.db.rows()
    }

    pub fn read_only(&mut self) -> (&Vats, ReadOnly<'_, VatTables>) {
        (&self.vats, (&mut self.db).into())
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

    /// The peer that the answer is for, if no one else is waiting for it.
    pub fn destination(&self, graph: &mut Graph, reply: ReplyTo) -> Option<PairId> {
        withheld::destination(graph, &self.db, reply)
    }
}

step! {
    VatStep of kernel.vats: VatPart {
        vats: Vats,
        db: VatTables,
        runner: Runner,
        agenda: Agenda,
    } sees {
        peers: &'a Peers = &kernel.peers,
        pair_rows: PairRows<'a> = kernel.peers.rows(),
        clients: &'a ClientPart = &kernel.clients,
        routines: &'a crate::operate::Routines = &kernel.operator.routines,
        stopwatch: &'a mut Stopwatch = &mut kernel.stopwatch,
    }
}

impl VatStep<'_> {
    #[inline]
    pub fn take_mail(&mut self, mail: ToVats) {
        match mail {
            ToVats::PeerCall(call) => self.take_call(call),
            ToVats::Answer { pair, question, id, outcome } => self.take_answer(pair, question, id, outcome),
            ToVats::Heard(pair) => self.fix_loose_calls(pair),
            ToVats::Lost(id, error) => self.lose_answer(id, *error),
            ToVats::Broken(id, code) => self.fire_watches(id, code),
            ToVats::SendFailed { vat, label, method, error } => {
                self.fail(ReplyTo::OneWay { pair: None, vat, label }, &method, *error)
            }
            ToVats::Stuck(id) => self.reject_stuck(id),
            ToVats::Rouse(id) => self.want_outcome(id),
            ToVats::Batch { way, call, keys } => {
                self.create_batch(call.batch(), keys);
                self.admit_for_client(way, call);
            }
            ToVats::Call { way, call, result, key: None } => self.admit_keyless(result, way, call),
            ToVats::Call { way, call, result, key: Some(key) } => {
                self.create_promise(result, Decider::Queued, Some(Report::Client(key)));
                self.admit_for_client(way, call);
            }
        }
    }

    #[inline]
    fn breakage(&mut self, id: ObjectId) -> Option<Code> {
        self.graph.breakage(id, self.vats, self.peers)
    }

    fn add_job(&mut self, work: Work) {
        self.mail.kernel.push_back(ToKernel::Job(work));
    }

    pub fn follow_up(&mut self, mail: FollowUp) {
        match mail {
            FollowUp::Listen(id, listener) => self.listen(id, listener),
            FollowUp::Unlisten(id, Listener::Result(..)) if self.is_earlier_peers_call(id) => {}
            FollowUp::Unlisten(id, listener) => self.unlisten(id, listener),
            FollowUp::Sent(id, decider) => self.set_decider(id, decider),
            FollowUp::Unsent(id, error) => self.reject_later(id, *error),
            FollowUp::Sequels => self.put_off(Consequence::Sequels),
        }
    }

    pub fn need(&mut self, need: Need) {
        match need {
            Need::Settle(id, value) => self.need_to_settle(id, &value),
            Need::Pass(pair, slots) => self.need_to_pass(pair, &slots),
            Need::Unlisten(id, listener) => self.need_to_unlisten(id, listener),
            Need::Watches(id) => self.need_watches(id, self.limits.slice_rows),
            Need::Grant(grant) => _ = self.find_grant(&grant.vat, &grant.name).map(|id| self.graph.need(id)),
        }
    }
}
