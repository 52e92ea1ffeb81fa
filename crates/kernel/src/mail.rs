//! How owners reach each other.
//!
//! A step changes only its owner's rows, and posts anything else. Mail is never stored: [the router](crate::router) delivers
//! all of it before the step ends. It follows these rules.
//!
//! 1. An owner gets its mail in the order posted. Nothing depends on the order between two owners' mail.
//! 2. Mail is not refused and does not wait. Its sender has asked the [policy](crate::policy), and has probed its rows.
//! 3. A reference in the mail holds nothing, so nothing is collected while any is on its way.
//! 4. A pair passes a promise as it is when the mail arrives, with the values of all the settled ones that it leads to. So
//!    such mail is *urgent*: the vats settle nothing and send nothing until it has been delivered. So is a call by name, whose
//!    result has no stream for pipelined calls to join until then.
//! 5. What a pair then tells the vats of that promise is a [`FollowUp`], which they take before anything else.
//! 6. A pair cannot probe the vats' rows for its mail, so its probe posts each [`Need`], and the vats' probe follows.

use std::{collections::VecDeque, sync::Arc};

use smol_str::SmolStr;
use vatkeep_abi::{Code, Rejection};
use vatkeep_wire::{
    Entry, Question, Receipt, Target,
    trace::{Party, Trace},
};

use crate::{
    graph::{Slots, Way},
    peers::Tally,
    policy::Cost,
    state::{
        Call, Decider, Given, Import, Listener, Load, Message, ObjectId, Outcome, OutcomeKey, PairId,
        PromiseId, Relay, ReplyTo, Slot, VatId, Work,
    },
};

/// About what an entry adds to a record besides its value, and what each of its references adds besides its own bytes.
const ENTRY_BYTES: u64 = 32;
const REFERENCE_BYTES: u64 = 64;

pub(crate) enum ToPairs {
    Call(Outgoing),
    CallGrant(Box<GrantCall>),
    /// The promise that the peer was owed has settled. `owner` stores the outcome.
    Resolve {
        pair: PairId,
        question: Question,
        owner: PromiseId,
        outcome: Arc<Outcome>,
    },
    /// The peer's call has ended as it arrived, and never had a promise.
    Return {
        pair: PairId,
        number: u64,
        outcome: Outcome,
    },
    /// The peer's call has not, and this is its result.
    Owe {
        pair: PairId,
        number: u64,
        result: PromiseId,
    },
    /// A one-way call from before release 0.5 has failed.
    Failed {
        pair: PairId,
        receipt: Receipt,
        method: Box<str>,
        error: Box<Rejection>,
    },
    /// The dormant promise that held this parcel waits for the peer now.
    Open(Import, PromiseId),
    /// No more calls will be sent to this question.
    Finish(PairId, Question),
    /// Compares both directions row by row, for this audit.
    Audit(PairId, u64),
    /// One of the promises that the peer was to decide waits for it no more.
    Decided(PairId),
    /// A history that is lost may have sent the next call.
    MayHaveLeft(PairId),
    Overdraw(PairId, VatId, Load),
    /// The last calls will cost so many entries more than their number.
    Surcharge(PairId, u64),
    /// Something waits for the peer, though its outbox may be empty.
    Dial(PairId),
    /// Our object has broken.
    Gone(ObjectId, Code),
    /// Each of these has been collected.
    DropImport(ObjectId, Import),
    DropStray(ObjectId),
    DropRelay(PromiseId, Box<Relay>),
    /// All that was put off behind the stored sequels is done.
    EndSequels,
    /// The promise is garbage, so no mention may bring it back.
    Disown(PromiseId),
    /// Part of a trace.
    Collector(PairId, Box<Entry<'static>>),
    /// A trace would ask this incarnation, which the peer of `source` has named, if there were a pair with it.
    Meet {
        party: Party,
        source: Option<PairId>,
    },
}

/// A call for a peer. The pair gives `result` the number of its entry.
pub(crate) struct Outgoing {
    pub pair: PairId,
    pub target: Target,
    pub method: SmolStr,
    pub args: Message,
    pub result: PromiseId,
    pub hops: u8,
    pub expires_in_ms: Option<u64>,
}

/// A call for a member's grant. The pairs choose its stream, and then tell `result` who decides it.
pub(crate) struct GrantCall {
    pub member: vatkeep_wire::KernelId,
    pub from: SmolStr,
    pub granted: crate::state::Granted,
    pub method: SmolStr,
    pub args: Message,
    pub result: PromiseId,
    pub expires_in_ms: Option<u64>,
}

pub(crate) enum ToVats {
    /// A client's call has been admitted. Its result has a number, and no row yet.
    Call {
        way: Way,
        call: Call,
        result: PromiseId,
        key: Option<OutcomeKey>,
    },
    /// So have these, as one. Neither their results nor its own have rows.
    Batch {
        way: Way,
        call: Call,
        keys: crate::state::ItemKeys,
    },
    /// The promise waits on itself.
    Stuck(PromiseId),
    /// A client has asked for the outcome of this promise, which is dormant.
    Rouse(PromiseId),
    PeerCall(Incoming),
    /// The peer has decided promise `id`, which it owed as `question`.
    Answer {
        pair: PairId,
        question: Question,
        id: PromiseId,
        outcome: Arc<Outcome>,
    },
    /// The peer has sent something else that a vat could notice, or has ended, so its calls may be [overtaken](crate::vats) no more.
    Heard(PairId),
    /// The pair that was to decide it has ended.
    Lost(PromiseId, Box<Rejection>),
    /// An import that is watched has broken.
    Broken(ObjectId, Code),
    /// A one-way call from before release 0.5 has failed.
    SendFailed {
        vat: u32,
        label: u64,
        method: Box<str>,
        error: Box<Rejection>,
    },
}

/// A peer's call, with its names turned into IDs.
pub(crate) struct Incoming {
    pub pair: PairId,
    pub callee: Callee,
    pub method: SmolStr,
    pub args: Message,
    /// An [`ReplyTo::Asker`], unless it is one-way.
    pub reply: ReplyTo,
    pub hops: u8,
}

pub(crate) enum Callee {
    Slot(Slot),
    /// With its sender's address.
    Grant(Box<(GrantName, Box<str>)>),
    /// The call fails with this.
    None(Box<Rejection>),
}

pub(crate) struct GrantName {
    pub vat: SmolStr,
    pub name: SmolStr,
}

pub(crate) enum FollowUp {
    Listen(PromiseId, Listener),
    Unlisten(PromiseId, Listener),
    /// The call to a grant that has this result has joined a stream, or cannot.
    Sent(PromiseId, Decider),
    Unsent(PromiseId, Box<Rejection>),
    /// There are stored sequels, to be ended behind all that has been put off.
    Sequels,
}

/// What the vats will be asked to do, if the step that is being probed goes ahead.
pub(crate) enum Need {
    Settle(PromiseId, Slots),
    Pass(PairId, Slots),
    Unlisten(PromiseId, Listener),
    Watches(ObjectId),
    Grant(GrantName),
}

/// A promise that a client waits for, or that has a key, has settled. Any `owner` stores the outcome.
pub(crate) struct ToClients {
    pub promise: PromiseId,
    pub key: Option<OutcomeKey>,
    pub since_s: u32,
    pub owner: Option<PromiseId>,
    pub outcome: Arc<Outcome>,
}

/// For work that runs alone.
pub(crate) enum ToKernel {
    Job(Work),
    Deed(Box<crate::operate::Deed>),
    /// Who has made the recorded call with this result, or `None` at its end.
    Watch(PromiseId, Option<Box<str>>),
    /// Whether this pinned URL is now among those that a restore has lost.
    UrlLost(crate::admin::UrlId, bool),
    /// A root has had a call that casts it.
    DoubtOfSketches(crate::clients::sketches::Doubt),
    /// The kernel has been fenced, and must be cut off from everyone.
    Fence,
    /// What it wants of any member may have changed.
    NewMode,
    /// The promise has begun to wait for something older than itself.
    Waits(PromiseId),
    /// A comparison that this audit waits for has ended.
    Compared(u64, Tally),
    /// Or its pair with this peer has ended first.
    NotCompared(u64, vatkeep_wire::KernelId),

    /// These are the marks that the peer was given on its last connection.
    Given(vatkeep_wire::KernelId, Given),
    /// Part of a trace has come by this pair. `behind` are the kernels that it passed before, its author first.
    Trace {
        pair: PairId,
        ahead: Vec<Party>,
        behind: Vec<Party>,
        trace: Trace,
    },
}

#[derive(Default)]
pub(crate) struct Mail {
    pairs: Vec<ToPairs>,
    pub vats: VecDeque<ToVats>,
    pub follow_ups: VecDeque<FollowUp>,
    pub needs: Vec<Need>,
    pub clients: VecDeque<ToClients>,
    pub kernel: VecDeque<ToKernel>,
    /// About how much the pairs' mail will write.
    bytes: u64,
    is_urgent: bool,
    /// What the calls in it that move on from promises will add to each outbox.
    forwarded: Vec<(PairId, Cost)>,
}

impl Mail {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
            & self.vats.is_empty()
            & self.follow_ups.is_empty()
            & self.clients.is_empty()
            & self.kernel.is_empty()
    }

    #[inline(always)]
    pub fn post(&mut self, mail: ToPairs) {
        match &mail {
            ToPairs::Call(call) => self.weigh(Ok(&call.args)),
            ToPairs::CallGrant(call) => {
                self.is_urgent = true;
                self.weigh(Ok(&call.args))
            }
            ToPairs::Resolve { outcome, .. } => self.weigh((**outcome).as_ref()),
            ToPairs::Return { outcome, .. } => self.weigh(outcome.as_ref()),
            _ => {}
        }
        self.pairs.push(mail);
    }

    #[inline]
    fn weigh(&mut self, value: Result<&Message, &Rejection>) {
        let slots = value.map_or(&[][..], |value| &value.slots);
        self.is_urgent |= slots.iter().any(|slot| matches!(slot, Slot::Promise(_)));
        self.bytes += ENTRY_BYTES
            + REFERENCE_BYTES * slots.len() as u64
            + value.map_or_else(|error| (error.message.len() + error.data.len()) as u64, Message::size_bytes);
    }

    #[inline]
    pub fn has_any_for_pairs(&self) -> bool {
        !self.pairs.is_empty()
    }

    /// It is large, so it is read where it lies, and given back to [`Self::recycle`].
    #[inline]
    pub fn take_for_pairs(&mut self) -> Vec<ToPairs> {
        (self.bytes, self.is_urgent) = (0, false);
        self.forwarded.clear();
        std::mem::take(&mut self.pairs)
    }

    #[inline]
    pub fn recycle(&mut self, mut read: Vec<ToPairs>) {
        read.clear();
        if self.pairs.is_empty() {
            self.pairs = read;
        }
    }

    #[inline]
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[inline]
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub fn forwarded_to(&mut self, pair: PairId) -> &mut Cost {
        let place = self.forwarded.iter().rposition(|(other, _)| *other == pair).unwrap_or_else(|| {
            self.forwarded.push((pair, Cost::default()));
            self.forwarded.len() - 1
        });
        &mut self.forwarded[place].1
    }
}
