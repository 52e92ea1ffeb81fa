//! What a stint's cranks read: the lent rows, under what its earlier cranks would have made of them.

use foldhash::fast::FixedState;
use smol_str::SmolStr;
use vatkeep_abi::{Code, Fault, Handle, Rejection};

use super::FIRST_PASSING_ID;
use crate::{
    Limits, Lookup, Storage,
    clock::Clock,
    graph::Slots,
    history::Names,
    secrets::Dice,
    state::{
        AlarmKind, CallId, Cold, Identity, Kind, Lent, LentMaps, Local, MapKey, MapReads, Message, Object,
        ObjectId, Promise, PromiseId, PromiseState, REF_BYTES, Reads, Slot, Suspended, Task, VatId, key_slot,
    },
    vats::{
        VatStep,
        crank::{
            draft::{Change, Draft},
            ground::{Ground, Room},
            map_writes::{EntryHolds, MapWrite, MapWrites},
        },
        grants::may_be_grant,
    },
};

/// The kernel as it was when a round began.
pub struct Snapshot {
    objects: Lent<ObjectId, Object>,
    promises: Lent<PromiseId, Promise>,
    maps: LentMaps,
    tasks: Lent<(VatId, u64), Task>,
    suspended: Lent<CallId, Suspended>,
    alarm_kinds: Lent<VatId, Vec<AlarmKind>>,
    pub hasher: FixedState,
    limits: Limits,
    clock: Clock,
    identity: Identity,
    names: std::sync::Arc<Names>,
    mark: u64,
    branch: u32,
}

/// What one stint has read of it, and has laid over it.
pub struct Overlay {
    pub name: SmolStr,
    pub root: ObjectId,
    pub dice: Dice,
    pub next_id: u64,
    /// What its cranks may yet read, write and send.
    pub spare_bytes: usize,
    kinds: Lookup<ObjectId, Kind>,
    entries: MapWrites,
    resolved: Lookup<PromiseId, ()>,
    objects: Reads<ObjectId, Object>,
    promises: Reads<PromiseId, Promise>,
    maps: MapReads,
    tasks: Reads<(VatId, u64), Task>,
    suspended: Reads<CallId, Suspended>,
    alarm_kinds: Reads<VatId, Vec<AlarmKind>>,
}

impl Snapshot {
    /// `step` must not use its tables until [`Self::give_back`].
    pub fn take(step: &mut VatStep<'_>) -> Self {
        let (objects, promises) = step.graph.lend_nodes();
        Self {
            objects,
            promises,
            maps: step.db.maps.lend(),
            tasks: step.db.tasks.lend(),
            suspended: step.db.suspended.lend(),
            alarm_kinds: step.db.alarm_kinds.lend(),
            hasher: step.log.backing().hasher.clone(),
            limits: *step.limits,
            clock: step.clock.clone(),
            identity: step.past.identity().clone(),
            names: step.past.names().clone(),
            mark: step.past.mark(),
            branch: step.secrets.branch(),
        }
    }

    pub fn give_back(self, step: &mut VatStep<'_>) {
        step.graph.take_back(self.objects, self.promises);
        step.db.maps.take_back(self.maps);
        step.db.tasks.take_back(self.tasks);
        step.db.suspended.take_back(self.suspended);
        step.db.alarm_kinds.take_back(self.alarm_kinds);
    }
}

impl Overlay {
    pub fn new(hasher: &FixedState, dice: Dice) -> Self {
        let mut entries = MapWrites::default();
        entries.hasher = hasher.clone();
        Self {
            name: SmolStr::default(),
            root: ObjectId::default(),
            dice,
            next_id: 0,
            spare_bytes: 0,
            kinds: Lookup::default(),
            entries,
            resolved: Lookup::default(),
            objects: Reads::new(hasher),
            promises: Reads::new(hasher),
            maps: MapReads::default(),
            tasks: Reads::new(hasher),
            suspended: Reads::new(hasher),
            alarm_kinds: Reads::new(hasher),
        }
    }

    pub fn begin(&mut self) {
        self.next_id = FIRST_PASSING_ID;
        self.objects.begin();
        self.promises.begin();
        self.tasks.begin();
        self.suspended.begin();
        self.alarm_kinds.begin();
    }

    pub fn end(&mut self) {
        self.kinds.clear();
        self.entries.clear();
        self.resolved.clear();
    }

    /// Leaves the caches as if the kernel had made the reads. Nothing may have changed since the snapshot.
    pub fn teach(&mut self, step: &mut VatStep<'_>) {
        step.graph.learn(&mut self.objects, &mut self.promises);
        step.db.maps.learn(&mut self.maps);
        step.db.tasks.learn(&mut self.tasks);
        step.db.suspended.learn(&mut self.suspended);
        step.db.alarm_kinds.learn(&mut self.alarm_kinds);
    }

    fn stored_bytes(&self) -> usize {
        self.objects.stored_bytes + self.promises.stored_bytes + self.maps.stored_bytes()
    }
}

pub struct View<'a> {
    pub snapshot: &'a Snapshot,
    pub overlay: &'a mut Overlay,
    pub storage: &'a mut dyn Storage,
    /// A crank has asked what only the kernel can answer, so its run means nothing.
    pub is_stumped: bool,
}

impl View<'_> {
    fn stumped_if(&mut self, is_so: bool) -> Result<(), Cold> {
        self.is_stumped |= is_so;
        if self.is_stumped { Err(Cold) } else { Ok(()) }
    }

    /// A row can be far larger than what a crank is charged for asking about it.
    #[inline]
    fn may_read(&mut self) -> Result<(), Cold> {
        self.afford(self.overlay.stored_bytes())
    }

    pub fn task(&mut self, key: (VatId, u64)) -> Option<Task> {
        self.snapshot.tasks.read_for(&key, &mut self.overlay.tasks, self.storage).ok()?.cloned()
    }

    pub fn suspended(&mut self, id: CallId) -> Option<&Suspended> {
        self.snapshot.suspended.read_for(&id, &mut self.overlay.suspended, self.storage).ok()?
    }

    /// Finds what the draft's writes replace, so that the kernel's thread need not look at them.
    pub fn check_writes(&mut self, draft: &mut Draft, is_last: bool) -> Result<(), Cold> {
        let (mut has_maps, count) = (None, draft.maps.len());
        for MapWrite { key, value, .. } in draft.maps.all.drain(..) {
            self.stumped_if(may_be_grant(&key))?;
            let (old, new) =
                (self.map_entry(&key)?.map(|old| &old.slots[..]), value.as_ref().map(|new| &new.slots[..]));
            let (replaces, is_plain) = (old.is_some(), old.into_iter().chain(new).all(<[Slot]>::is_empty));
            if !is_plain
                || key_slot(&key).is_some()
                || new.is_some() && has_maps.replace(key.0) != Some(key.0)
            {
                draft.bytes += REF_BYTES * old.map_or(0, <[Slot]>::len);
                let [old, new] = [old, new].map(|slots| slots.map(Slots::from_slice));
                draft.entry_holds.push(EntryHolds { owner: key.0, key: key_slot(&key), old, new });
            }
            if !is_last {
                self.overlay.entries.set(key.clone(), value.clone());
            }
            draft.checked_writes.push(key, value, replaces, count);
        }
        draft.maps.clear();
        Ok(())
    }

    /// Later cranks see objects and promises as this draft will leave them.
    pub fn lay_over(&mut self, draft: &Draft) {
        let (Overlay { kinds, resolved, root, .. }, vat) = (&mut *self.overlay, draft.vat);
        for (slot, change) in &draft.handles {
            let Slot::Object(id) = *slot else { continue };
            let kind = match change {
                Change::Created { revoked: true, .. } | Change::Revoked => Kind::Broken(Code::Revoked),
                // No crank reads the two flags.
                Change::Created { class, state, .. } | Change::Written { class, state } => {
                    Kind::Local(Local {
                        vat,
                        class: *class,
                        root: id == *root,
                        has_maps: true,
                        maps_hold: true,
                        state: state.clone(),
                    })
                }
                &Change::Resolver(promise) => Kind::Resolver { vat, promise },
                // Its promise is looked up only as its answers are applied.
                Change::Batch => Kind::Resolver { vat, promise: PromiseId(0) },
                Change::Granted(granted) => Kind::Granted(granted.clone()),
                Change::None | Change::Opened { .. } | Change::Result { .. } | Change::Refused(_) => continue,
            };
            kinds.insert(id, kind);
        }
        resolved.extend(draft.acts.iter().filter_map(|act| Some((*act.resolves()?, ()))));
    }
}

impl Ground for View<'_> {
    const IS_AHEAD: bool = true;

    fn limits(&self) -> &Limits {
        &self.snapshot.limits
    }

    fn clock(&self) -> &Clock {
        &self.snapshot.clock
    }

    fn identity(&self) -> &Identity {
        &self.snapshot.identity
    }

    fn names(&self) -> &Names {
        &self.snapshot.names
    }

    fn mark(&self) -> u64 {
        self.snapshot.mark
    }

    fn branch(&self) -> u32 {
        self.snapshot.branch
    }

    fn root(&self, _: VatId) -> ObjectId {
        self.overlay.root
    }

    fn name(&self, _: VatId) -> &str {
        &self.overlay.name
    }

    fn is_idle(&self) -> bool {
        false
    }

    fn dice(&mut self) -> &mut Dice {
        &mut self.overlay.dice
    }

    fn draw_id(&mut self) -> u64 {
        self.overlay.next_id += 1;
        self.overlay.next_id - 1
    }

    fn lasting_id(&mut self, id: u64) -> Result<u64, Cold> {
        self.stumped_if(id >= FIRST_PASSING_ID).map(|()| id)
    }

    #[inline]
    fn afford(&mut self, bytes: usize) -> Result<(), Cold> {
        self.stumped_if(bytes > self.overlay.spare_bytes)
    }

    fn leave_footprint(&self, _: &Message) {}

    #[inline]
    fn kind(&mut self, id: ObjectId) -> Result<&Kind, Cold> {
        self.may_read()?;
        if let Some(kind) = self.overlay.kinds.get(&id) {
            return Ok(kind);
        }
        let read = self.snapshot.objects.read_for(&id, &mut self.overlay.objects, self.storage);
        Ok(&read.inspect_err(|_| self.is_stumped = true)?.expect("what a crank has been given exists").kind)
    }

    fn origin(&mut self, id: ObjectId) -> Result<Option<crate::state::Origin>, vatkeep_abi::Fault> {
        if !matches!(self.kind(id)?, Kind::Import(_) | Kind::Broken(_)) {
            return Ok(None);
        }
        self.stumped_if(self.overlay.kinds.contains_key(&id))?;
        let read = self.snapshot.objects.read_for(&id, &mut self.overlay.objects, self.storage);
        let source = read.inspect_err(|_| self.is_stumped = true)?.and_then(Object::source);
        self.stumped_if(source.is_some_and(|source| source.is_withheld))?;
        Ok(source.map(|source| source.origin))
    }

    /// Only the kernel knows what becomes of a promise that an earlier crank has made or resolved.
    fn promise(&mut self, id: PromiseId) -> Result<Option<&PromiseState>, Cold> {
        self.stumped_if(id.0 >= FIRST_PASSING_ID || self.overlay.resolved.contains_key(&id))?;
        self.may_read()?;
        let read = self.snapshot.promises.read_for(&id, &mut self.overlay.promises, self.storage);
        Ok(read.inspect_err(|_| self.is_stumped = true)?.map(|promise| &promise.state))
    }

    #[inline]
    fn map_entry(&mut self, key: &MapKey) -> Result<Option<&Message>, Cold> {
        self.may_read()?;
        let Overlay { entries, maps, .. } = &mut *self.overlay;
        match entries.find(key) {
            Some(place) => Ok(entries.all[place].value.as_ref()),
            None if key.0.0 >= FIRST_PASSING_ID => Ok(None),
            None => {
                self.snapshot.maps.read_for(key, maps, self.storage).inspect_err(|_| self.is_stumped = true)
            }
        }
    }

    fn walk_map(&mut self, from: &MapKey, mut visit: impl FnMut(&MapKey) -> bool) -> Result<(), Cold> {
        let Overlay { entries, maps, .. } = &mut *self.overlay;
        let (mut writes, mut going) = (entries.starting_at(from, true).peekable(), true);
        if from.0.0 < FIRST_PASSING_ID {
            let walked = self.snapshot.maps.walk(from, maps, self.storage, |key| {
                while going && let Some(write) = writes.next_if(|write| write.key < *key) {
                    going = write.value.is_none() || visit(&write.key);
                }
                going = going && (writes.peek().is_some_and(|write| write.key == *key) || visit(key));
                going
            });
            walked.inspect_err(|_| self.is_stumped = true)?;
        }
        _ = going && writes.all(|write| write.value.is_none() || visit(&write.key));
        Ok(())
    }

    /// Only the kernel removes ranges.
    fn walk_range(
        &mut self,
        _: std::ops::Range<&MapKey>,
        _: impl FnMut(&MapKey, &Message) -> bool,
    ) -> Result<(), Cold> {
        self.stumped_if(true)
    }

    fn alarm_kinds(&mut self, vat: VatId) -> Result<Option<&Vec<AlarmKind>>, Cold> {
        let read = self.snapshot.alarm_kinds.read_for(&vat, &mut self.overlay.alarm_kinds, self.storage);
        read.inspect_err(|_| self.is_stumped = true)
    }

    fn has_suspended_calls(&mut self, _: VatId) -> bool {
        unreachable!("only an upgrade may ask")
    }

    /// The kernel judges each send as it adopts the crank.
    fn make_room(&mut self, _: &mut Draft, _: Handle, _: u64) -> Result<Room, Fault> {
        Ok(Ok(None))
    }

    fn refuse_if_late(
        &mut self,
        draft: &mut Draft,
        target: Handle,
        _: u64,
    ) -> Result<Option<Rejection>, Fault> {
        draft.entry(target).map(|_| None)
    }
}
