//! What listings, summaries and audits are given: every owner's state, to read and not to change.

use crate::{
    History, Limits,
    admin::Counters,
    clients::ClientPart,
    clock::Clock,
    commit::Log,
    graph::Graph,
    peers::Peers,
    policy::Policy,
    schedule::Scheduler,
    state::{KernelTables, OperatorTables, PairTables, VatTables},
    step::ReadOnly,
    timers::Timers,
    vats::Vats,
    waits::Waits,
};

pub(super) struct Survey<'a> {
    pub limits: &'a Limits,
    pub clock: &'a Clock,
    pub log: &'a Log,
    pub history: &'a History,
    pub scheduler: &'a Scheduler,
    pub counters: &'a Counters,
    pub vats: &'a Vats,
    pub peers: &'a Peers,

    pub vat_db: ReadOnly<'a, VatTables>,
    pub pair_db: ReadOnly<'a, PairTables>,
    pub operator_db: ReadOnly<'a, OperatorTables>,
    pub kernel_db: ReadOnly<'a, KernelTables>,
    pub clients: ReadOnly<'a, ClientPart>,
    pub graph: ReadOnly<'a, Graph>,
    pub timers: ReadOnly<'a, Timers>,

    /// For the rows that it misses.
    pub waits: &'a mut Waits,
}

/// A macro, so that the rest of the kernel can be borrowed beside it.
macro_rules! survey {
    ($kernel:ident) => {{
        let ((vats, vat_db), (peers, pair_db)) = ($kernel.vats.read_only(), $kernel.peers.read_only());
        Survey {
            limits: &$kernel.limits,
            clock: &$kernel.clock,
            log: &$kernel.log,
            history: &$kernel.history,
            scheduler: &$kernel.scheduler,
            counters: &$kernel.counters,
            vats,
            peers,
            vat_db,
            pair_db,
            operator_db: (&mut $kernel.operator.db).into(),
            kernel_db: (&mut $kernel.db).into(),
            clients: (&mut $kernel.clients).into(),
            graph: (&mut $kernel.graph).into(),
            timers: (&mut $kernel.timers).into(),
            waits: &mut $kernel.waits,
        }
    }};
}
pub(super) use survey;

impl Survey<'_> {
    pub fn policy(&self) -> Policy<'_> {
        let Self { limits, clock, log, waits, vats, peers, .. } = self;
        Policy { limits, clock, log, waits, vats, peers }
    }
}
