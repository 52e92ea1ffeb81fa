//! What a running crank has been given and has done so far.

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use smol_str::SmolStr;
use vatkeep_abi::{
    Code, Deadline, End, Fault, Handle, Level, MAX_BODY_BYTES, MAX_METHOD_BYTES, MAX_REFS, MAX_STATE_BYTES,
    MAX_STATE_REFS, Raise, Rejection, Until, Value,
};

use super::{
    Cause,
    map_writes::{EntryHolds, MapWrites},
};
use crate::{
    Lookup,
    policy::Queue,
    state::{
        AlarmKey, AlarmKind, Call, CodeNo, Load, Message, ObjectId, Outcome, PairId, PromiseId, ReplyTo,
        Report, Slot, VatId, Writes,
    },
};

/// Up to this many handles are searched in place; more get an index.
const SEARCHED_HANDLES: usize = 16;
/// So many entries of a range take as long to remove as one takes to write.
const CLEARED_PER_WRITE: usize = 4;

/// What the crank has done to the reference behind a handle.
pub(super) enum Change {
    None,
    Created {
        class: u32,
        state: Message,
        revoked: bool,
    },
    Written {
        class: u32,
        state: Message,
    },
    Revoked,
    /// A new resolver.
    Resolver(PromiseId),
    /// The handle of the batch that the crank begins.
    Batch,
    Granted(Box<crate::state::Granted>),
    /// A new promise that is left open.
    Opened {
        deadline: Option<Deadline>,
    },
    /// The result of a new call. Calls to it go to the same outbox, if there is one.
    Result {
        outbox: Option<PairId>,
    },
    Refused(Box<Rejection>),
}

impl Change {
    pub fn is_some(&self) -> bool {
        !matches!(self, Self::None)
    }
}

/// What takes effect in the order that the crank did it.
pub(crate) enum Act {
    /// A one-way send to a promise has a `report`, and a result that its vat never sees.
    Send {
        target: Slot,
        call: Call,
        report: Option<Report>,
        expires_in_ms: Option<u64>,
    },

    Resolve(PromiseId, Outcome),
    /// By a batch's handle.
    Answer(ObjectId, crate::vats::batches::Answered),
    Watch {
        target: ObjectId,
        watcher: ObjectId,
    },
    WakeAtGroupEnd(VatId, ObjectId),
    Alarm(AlarmKey, Raise),
    Revoke(ObjectId),
    Finish(Box<Finish>),
}

/// The last of a crank's acts.
pub(crate) struct Finish {
    pub vat: VatId,
    pub code: CodeNo,
    pub ending: Ending,
    pub reply: ReplyTo,
    /// What the sender of a one-way call knows it by.
    pub method: SmolStr,
    pub first_new_id: u64,
    pub unmade: Option<super::handover::Unmade>,
}

impl Act {
    pub fn resolves(&self) -> Option<&PromiseId> {
        if let Self::Resolve(promise, _) = self { Some(promise) } else { None }
    }
}

/// How a crank that commits ends.
pub(crate) enum Ending {
    Return(Message),
    /// The root of a new vat.
    Started(ObjectId),
    Wait {
        state: Message,
        promises: SmallVec<[PromiseId; 2]>,
        until: Until,
        deadline: Option<Deadline>,
        label: SmolStr,
    },
}

/// The batch that a crank begins.
#[derive(Clone, Copy, Default)]
pub(super) struct Begun {
    pub items: u8,
    pub handle: Option<Handle>,
    /// A bit for each item that has been answered, and for each of those that is to run by itself.
    pub answered: u128,
    pub alone: u128,
    /// How many the vat has turned back for want of room of its own.
    pub turned_back: u8,
}

#[derive(Default)]
pub(super) struct Draft {
    pub vat: VatId,
    pub finishing: bool,
    pub is_upgrade: bool,
    /// If it begins a call, that call's.
    pub caller: Option<Option<Box<str>>>,
    pub lent_address: Box<str>,
    /// What a vat's first crank has granted. That crank has no root until it ends.
    pub first_grants: Vec<(SmolStr, Option<Message>)>,
    /// Other steps run before it ends, and draw IDs too.
    pub is_aside: bool,
    /// If so, the promises that it was told had not settled.
    pub seen_pending: Vec<PromiseId>,
    /// And how much longer it took than its own work explains, unless it waited for rows.
    pub starved_us: u64,
    /// The promises whose values it has been charged for.
    pub seen_fulfilled: std::collections::HashSet<Handle, FixedState>,
    /// A row that it said it would read is cold, so it will be dropped, and would find little more by going on.
    pub is_doomed: bool,
    pub delivered_bytes: u64,
    pub fuel_per_lent_byte: u64,
    /// The result of the call that this crank begins, if it begins one.
    pub new_result: Option<PromiseId>,
    pub batch: Option<Box<Begun>>,
    /// If its method takes batches, whether they may span objects of its target's class.
    pub offer: Option<bool>,
    pub class: u32,
    pub first_new_id: u64,
    pub handles: Vec<(Slot, Change)>,
    index: Lookup<Slot, Handle>,
    pub maps: MapWrites,
    /// A stint moves those writes here, where the kernel's thread need not look at them, and lists what that must do for them.
    pub checked_writes: Writes,
    pub entry_holds: Vec<EntryHolds>,
    pub acts: Vec<Act>,
    /// The kinds of the vat's alarms, if the crank has added one or changed its advice.
    pub alarm_kinds: Option<Vec<AlarmKind>>,
    pub resolved: Lookup<PromiseId, ()>,
    /// What the crank has added to each queue, in the order first used, and where each is in that list.
    pub queued: Vec<(Queue, Load)>,
    pub queue_index: Lookup<Queue, usize>,
    pub queued_in_outboxes: Load,
    /// The last backpressure that it met.
    pub refusal: Option<Code>,
    pub bytes: usize,
    /// Roughly, its calls to the host. A look-up counts as two, and the next entry of a walk as none.
    pub questions: usize,
    /// How many it has [declared](vatkeep_abi::Host::declare_items).
    pub items: u32,
    pub log_lines: Vec<(Level, String)>,
    /// The handle last found to be of one of the vat's live objects, with that object's ID and class.
    pub last_own: Option<(Handle, ObjectId, u32)>,
    /// Backs the values that the host lends to the vat.
    pub lent_refs: Vec<Handle>,
    pub lent_entries: Vec<u8>,
    pub lent_key: crate::state::Tail,
}

impl Draft {
    pub fn begin(
        &mut self,
        vat: VatId,
        cause: Cause<'_>,
        reply: ReplyTo,
        first_new_id: u64,
        hasher: &FixedState,
    ) {
        (self.vat, self.finishing, self.first_new_id) = (vat, cause.is_finishing(), first_new_id);
        (self.refusal, self.bytes, self.questions, self.items) = (None, 0, 0, 0);
        (self.queued_in_outboxes, self.last_own) = (Load::default(), None);
        self.is_upgrade = matches!(cause, Cause::Upgrade { .. });
        self.maps.hasher = hasher.clone();
        self.caller = if let Cause::Call { caller, .. } = cause { Some(caller.map(Box::from)) } else { None };
        self.offer = None;
        self.batch = match cause {
            Cause::Call { items: items @ 1.., .. } => Some(Box::new(Begun { items, ..Begun::default() })),
            _ => None,
        };
        self.new_result = match (cause, reply) {
            (Cause::Call { .. }, ReplyTo::Promise(result)) => Some(result),
            _ => None,
        };
    }

    pub fn map_writes(&self) -> usize {
        let cleared = self.maps.cleared.iter().map(|it| it.keys.len().div_ceil(CLEARED_PER_WRITE));
        self.maps.len() + self.checked_writes.len() + cleared.sum::<usize>()
    }

    pub fn has_only_read(&self) -> bool {
        let has_acted = self.map_writes() > 0 || !self.acts.is_empty() || self.alarm_kinds.is_some();
        !has_acted && self.handles.iter().all(|(_, change)| matches!(change, Change::None))
    }

    pub fn clear(&mut self) {
        // One large crank must not leave every later one with large tables to clear.
        if self.handles.len().max(self.acts.len()).max(self.maps.len() / 4) > 1024 {
            *self = Self::default();
        }
        (self.is_aside, self.is_doomed, self.starved_us) = (false, false, 0);
        self.lent_entries.clear();
        self.lent_entries.shrink_to(64 << 10);
        self.seen_pending.clear();
        self.seen_fulfilled.clear();
        self.first_grants.clear();
        self.log_lines.clear();
        self.handles.clear();
        self.index.clear();
        self.maps.clear();
        self.checked_writes = Writes::default();
        self.entry_holds.clear();
        self.acts.clear();
        self.alarm_kinds = None;
        self.resolved.clear();
        self.queued.clear();
        self.queue_index.clear();
    }

    pub fn find(&self, slot: Slot) -> Option<Handle> {
        if self.handles.len() > SEARCHED_HANDLES {
            return self.index.get(&slot).copied();
        }
        self.handles.iter().position(|(known, _)| *known == slot).map(|place| Handle(place as u32))
    }

    pub fn handle(&mut self, slot: Slot) -> Handle {
        self.find(slot).unwrap_or_else(|| self.add(slot, Change::None))
    }

    #[inline(always)]
    pub fn add(&mut self, slot: Slot, change: Change) -> Handle {
        self.handles.push((slot, change));
        if self.handles.len() > SEARCHED_HANDLES {
            self.update_index();
        }
        Handle(self.handles.len() as u32 - 1)
    }

    /// The slots of its handles have changed.
    pub fn reindex(&mut self) {
        if !self.index.is_empty() {
            self.index.clear();
            self.update_index();
        }
    }

    #[cold]
    fn update_index(&mut self) {
        let unindexed = self.handles.iter().enumerate().skip(self.index.len());
        self.index.extend(unindexed.map(|(place, (slot, _))| (*slot, Handle(place as u32))));
    }

    #[inline]
    pub fn entry(&mut self, handle: Handle) -> Result<&mut (Slot, Change), Fault> {
        #[cold]
        fn unknown(handle: Handle) -> Fault {
            Fault(format!("handle {} was not given to this crank", handle.0))
        }
        self.handles.get_mut(handle.0 as usize).ok_or_else(|| unknown(handle))
    }

    #[inline]
    pub fn slot(&mut self, handle: Handle) -> Result<Slot, Fault> {
        Ok(self.entry(handle)?.0)
    }

    pub fn object(&mut self, handle: Handle) -> Result<ObjectId, Fault> {
        match self.slot(handle)? {
            Slot::Object(id) => Ok(id),
            Slot::Promise(_) => Err(Fault("a promise was given where an object is needed".to_owned())),
        }
    }

    pub fn promise(&mut self, handle: Handle) -> Result<PromiseId, Fault> {
        match self.slot(handle)? {
            Slot::Promise(id) => Ok(id),
            Slot::Object(_) => Err(Fault("an object was given where a promise is needed".to_owned())),
        }
    }

    #[inline(always)]
    pub fn message(&mut self, value: Value<'_>) -> Result<Message, Fault> {
        self.message_within(value, MAX_BODY_BYTES, MAX_REFS)
    }

    #[inline(always)]
    fn message_within(
        &mut self,
        value: Value<'_>,
        max_bytes: usize,
        max_refs: usize,
    ) -> Result<Message, Fault> {
        let (bytes, refs) = (value.body.len(), value.refs.len());
        if bytes > max_bytes || refs > max_refs {
            return Err(too_large(bytes, refs, max_bytes, max_refs));
        }
        let mut slots = if refs > 1 { SmallVec::with_capacity(refs) } else { SmallVec::new() };
        for handle in value.refs {
            slots.push(self.slot(*handle)?);
        }
        Ok(Message { body: value.body.into(), slots })
    }

    /// Puts the handles of `slots` in `lent_refs`.
    pub fn lend(&mut self, slots: &[Slot]) {
        self.lent_refs.clear();
        for slot in slots {
            let handle = self.handle(*slot);
            self.lent_refs.push(handle);
        }
    }

    /// Checks how the crank ended. An error is the end to roll it back with.
    pub fn conclude(&mut self, cause: Cause<'_>, end: &End) -> Result<Ending, End> {
        let trap = |fault: Fault| End::Trap(fault.0);
        match (end, cause) {
            (End::Return(_) | End::Wait { .. }, _)
                if self.batch.as_ref().is_some_and(|it| it.handle.is_none()) =>
            {
                Err(End::NoSuchMethod("it takes no batches".to_owned()))
            }
            (End::Return(value), Cause::Start { .. }) => {
                self.root(value.as_value()).map(Ending::Started).map_err(trap)
            }
            (End::Return(value), _) => self.message(value.as_value()).map(Ending::Return).map_err(trap),
            (End::Wait { .. }, Cause::Start { .. } | Cause::Upgrade { .. }) => {
                Err(End::Trap("the first crank of a vat's code cannot wait".to_owned()))
            }
            (End::Wait { state, promises: handles, until, deadline, label }, _) => {
                let state =
                    self.message_within(state.as_value(), MAX_STATE_BYTES, MAX_STATE_REFS).map_err(trap)?;
                let mut promises = SmallVec::with_capacity(handles.len());
                for handle in handles {
                    promises.push(self.promise(*handle).map_err(trap)?);
                }
                promises.sort_unstable();
                promises.dedup();
                let label = label[..label.floor_char_boundary(MAX_METHOD_BYTES)].into();
                Ok(Ending::Wait { state, promises, until: *until, deadline: *deadline, label })
            }
            (end, _) => Err(end.clone()),
        }
    }

    fn root(&mut self, value: Value<'_>) -> Result<ObjectId, Fault> {
        if let Some(Slot::Object(id)) = self.message(value)?.as_reference()
            && matches!(self.entry(value.refs[0])?.1, Change::Created { revoked: false, .. })
        {
            return Ok(id);
        }
        Err(Fault("a vat's first crank must return the root object that it created".to_owned()))
    }
}

#[cold]
#[inline(never)]
fn too_large(bytes: usize, refs: usize, max_bytes: usize, max_refs: usize) -> Fault {
    Fault(format!(
        "a value has {bytes} bytes and {refs} references; the limits are {max_bytes} and {max_refs}"
    ))
}

pub(super) fn too_many_bytes(limit: usize) -> Fault {
    Fault(format!("the crank read, wrote and sent over {limit} bytes"))
}
