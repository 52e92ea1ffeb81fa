//! One instance of a module, which runs crank after crank.
//!
//! Between cranks its memory and cards are those of a new instance. WebAssembly cannot shrink a memory,
//! and a later crank could tell that it had grown, so an instance that grew is thrown away instead.

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::{error, fmt};

use vatkeep_abi::{Delivery, End, Handle, Host, MAX_STATE_BYTES, ValueBuf};
use vatkeep_guest::layout::Given;
use wasmtime::{
    AsContextMut, Global, InstancePre, Memory, ResourceLimiter, Store, StoreContextMut, Trap, TypedFunc,
};

use crate::MAX_MEMORY_BYTES;
use crate::check::PAGE_BYTES;
use crate::compiler::Compiled;
use crate::memory::Image;
use crate::rewrite::{CARDS_EXPORT, CRANK_EXPORT, FUEL_EXPORT, MEMORY_EXPORT};
use crate::seals::Seals;

/// Leaves the meter room for a refund, and for as much again to be earned.
const MAX_FUEL: u64 = 1 << 61;
/// What crosses to and from the host earns fuel in lots of this size, of which the first earns none.
const LOT_BYTES: u64 = 1024;
/// The most that a crank earns by many small values, which bounds a loop over them.
const MAX_FUEL_FOR_MANY: u64 = 1_000_000_000;
/// Calls to the host may use one part in so many of what is earned. A join fetches each answer twice.
const HOST_SHARE: u64 = 32;
const MAX_TABLE_ELEMENTS: usize = 1 << 16;
/// A reply buffer larger than this is not kept for the next crank.
const KEPT_REPLY_BYTES: usize = 256 << 10;
const KEPT_END_BYTES: usize = 16 << 10;
/// About what it costs to fault in a page of new memory and give it back.
const GROWN_BYTES_PER_FUEL: usize = 2;

/// What the imports work with.
#[derive(Default)]
pub struct State {
    /// Set only while [`Instance::crank`] is on the stack.
    crank: Option<CrankPointer>,
    /// The vat's memory and the cards.
    memories: Option<[Memory; 2]>,
    /// What is left of the code's own fuel.
    fuel: Option<Global>,
    /// Where they are, which is slow to ask wasmtime. `None` once the memory may have grown.
    places: Option<Places>,
    /// A reply that did not fit in the vat's buffer, for `take` to give.
    reply: Vec<u8>,
    pub seals: Seals,
}

/// What lasts for one crank.
pub struct Crank<'a> {
    pub host: &'a mut dyn Host,
    /// What `take` gives, until it has or there has been a reply.
    pub delivery: Option<&'a Delivery<'a>>,
    /// What is left for calls to the host. They are counted apart from the code's own fuel.
    pub host_fuel: u64,
    /// What it and the code each began with.
    given_fuel: u64,
    /// What has crossed to and from the host, how much of that has earned fuel, and the fuel.
    pub crossed_bytes: u64,
    paid_bytes: u64,
    earned_fuel: u64,
    /// What a replay has written again. It earns as if its call had saved it, as far as a suspended call has room.
    pub replayed_bytes: u64,
    room_bytes: u64,
    pub end: Option<End>,
    pub spare: &'a mut Spare,
}

/// Buffers for the end of a crank.
#[derive(Default)]
pub struct Spare {
    pub value: ValueBuf,
    pub promises: Vec<Handle>,
    pub label: String,
}

impl Spare {
    pub fn keep(&mut self, end: End) {
        let is_small = |value: &ValueBuf| value.body.len() + 4 * value.refs.len() <= KEPT_END_BYTES;
        match end {
            End::Return(value) if is_small(&value) => self.value = value,
            End::Wait { state, promises, label, .. }
                if is_small(&state) && 4 * promises.len() <= KEPT_END_BYTES =>
            {
                *self = Self { value: state, promises, label };
            }
            _ => {}
        }
    }
}

struct CrankPointer(NonNull<Crank<'static>>);

// SAFETY: wasmtime wants a store's data to be `Send`. The pointer is there only within one call on one thread.
unsafe impl Send for CrankPointer {}

#[derive(Clone, Copy)]
struct Places([*mut [u8]; 2]);

// SAFETY: they point into the store that holds them.
unsafe impl Send for Places {}

/// The vat's memory, the cards and the state.
#[inline]
pub fn parts(store: &mut impl AsContextMut<Data = State>) -> (&mut [u8], &mut [u8], &mut State) {
    let mut store = store.as_context_mut();
    let Places([memory, cards]) = store.data().places.unwrap_or_else(|| locate(&mut store));
    let state: *mut State = store.data_mut();
    // SAFETY: the three are apart, and all belong to the store, which is borrowed for as long as they are. A memory
    // never moves, and the limiter forgets its place before it grows.
    unsafe { (&mut *memory, &mut *cards, &mut *state) }
}

#[cold]
fn locate(store: &mut StoreContextMut<'_, State>) -> Places {
    let memories = store.data().memories.expect("the instance is complete");
    let place =
        |memory: Memory| ptr::slice_from_raw_parts_mut(memory.data_ptr(&store), memory.data_size(&store));
    let places = Places(memories.map(place));
    *store.data_mut().places.insert(places)
}

/// Gives the crank fuel to read and check what has crossed, of which the latest call moved `bytes`.
#[inline(always)]
pub fn earn(store: &mut impl AsContextMut<Data = State>, bytes: u64) -> wasmtime::Result<()> {
    let mut store = store.as_context_mut();
    let (crank, _) = store.data_mut().crank();
    if crank.crossed_bytes <= crank.paid_bytes {
        return Ok(());
    }
    crank.paid_bytes = crank.crossed_bytes.next_multiple_of(LOT_BYTES);
    let fuel_for = |bytes| crank.host.fuel_per_lent_byte().saturating_mul(bytes);
    let most = MAX_FUEL_FOR_MANY.saturating_add(fuel_for(crank.replayed_bytes.min(crank.room_bytes)));
    let earned = fuel_for(crank.paid_bytes).min(most).max(fuel_for(bytes)).min(MAX_FUEL);
    let more = earned.saturating_sub(crank.earned_fuel);
    crank.host_fuel += (crank.earned_fuel + more) / HOST_SHARE - crank.earned_fuel / HOST_SHARE;
    crank.earned_fuel += more;
    let fuel = store.data().fuel.expect("the instance is complete");
    let left = fuel.get(&mut store).unwrap_i64();
    fuel.set(&mut store, (left + more as i64).into())
}

/// How near the crank has come to the nearest of its limits.
pub fn percent_spent(store: &mut impl AsContextMut<Data = State>) -> u32 {
    let mut store = store.as_context_mut();
    let left = store.data().fuel.expect("the instance is complete").get(&mut store).unwrap_i64();
    let (memory, _, state) = parts(&mut store);
    let (crank, _) = state.crank();
    let (full, given, earned) = (crank.host.full_fuel(), crank.given_fuel, crank.earned_fuel);
    let by_host = given + earned / HOST_SHARE - crank.host_fuel;
    let used = (given + earned).saturating_sub_signed(left).saturating_add(by_host);
    let shares = [
        // A loop may burn fuel faster than it earns it, or come to earn no more.
        (used.saturating_sub(earned), full),
        (by_host.saturating_sub(earned / HOST_SHARE), full),
        (used, full.saturating_add(MAX_FUEL_FOR_MANY)),
        (memory.len() as u64, MAX_MEMORY_BYTES as u64),
    ];
    let percents = shares.map(|(part, whole)| (part.saturating_mul(100) / whole.max(1)).min(100) as u32);
    percents.into_iter().fold(crank.host.percent_spent(), u32::max)
}

impl State {
    /// Also gives the reply that is waiting.
    #[inline(always)]
    pub fn crank(&mut self) -> (&mut Crank<'_>, &mut Vec<u8>) {
        let crank = self.crank.as_mut().expect("a module's code runs only in a crank");
        // SAFETY: `Instance::crank` is on the stack, and does not touch it until the module's code has returned. No
        // import puts a borrow in it.
        (unsafe { crank.0.cast().as_mut() }, &mut self.reply)
    }
}

/// Ends a crank from within an import or the limiter.
#[derive(Debug)]
pub struct Stop(pub End);

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the crank ended as {:?}", self.0)
    }
}

impl error::Error for Stop {}

impl ResourceLimiter for State {
    fn memory_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        self.places = None;
        if desired > MAX_MEMORY_BYTES { Err(Stop(End::OutOfMemory).into()) } else { Ok(true) }
    }

    /// Only the system's refusal is a failure of the host.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        let refusal = error.downcast_ref::<rustix::io::Errno>();
        let failed = |refusal| End::HostFailed(format!("cannot grow its memory: {refusal}"));
        Err(Stop(refusal.map_or(End::OutOfMemory, failed)).into())
    }

    fn table_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        Ok(desired <= MAX_TABLE_ELEMENTS)
    }
}

pub struct Instance {
    store: Store<State>,
    entry: TypedFunc<(u32, i64), i64>,
    fuel: Global,
    initial_bytes: usize,
    image: Arc<Image>,
}

fn instantiate(linked: &InstancePre<State>) -> wasmtime::Result<(Store<State>, wasmtime::Instance, Memory)> {
    let mut store = Store::new(linked.module().engine(), State::default());
    store.limiter(|state| state);
    let instance = linked.instantiate(&mut store)?;
    let memory = instance.get_memory(&mut store, MEMORY_EXPORT).expect("it was added");
    Ok((store, instance, memory))
}

/// Also proves that the module can be instantiated.
pub fn initial_image(linked: &InstancePre<State>) -> wasmtime::Result<Image> {
    let (store, _, memory) = instantiate(linked)?;
    Ok(Image::of(memory.data(&store)))
}

impl Instance {
    pub fn new(compiled: &Compiled) -> wasmtime::Result<Box<Self>> {
        let (mut store, instance, memory) = instantiate(&compiled.linked)?;
        if let Some(changes) = compiled.image.changes() {
            let pages = (compiled.image.memory_bytes - memory.data_size(&store)) / PAGE_BYTES;
            memory.grow(&mut store, pages as u64)?;
            compiled.image.restore_range(memory.data_mut(&mut store), changes);
        }
        let cards = instance.get_memory(&mut store, CARDS_EXPORT).expect("it was added");
        store.data_mut().memories = Some([memory, cards]);
        let fuel = instance.get_global(&mut store, FUEL_EXPORT).expect("it was added");
        store.data_mut().fuel = Some(fuel);
        store.data_mut().seals = Seals::new(compiled.image.clone());
        Ok(Box::new(Self {
            entry: instance.get_typed_func(&mut store, CRANK_EXPORT)?,
            fuel,
            initial_bytes: memory.data_size(&store),
            image: compiled.image.clone(),
            store,
        }))
    }

    pub fn memory(&mut self) -> &[u8] {
        parts(&mut self.store).0
    }

    pub fn is_of(&self, compiled: &Compiled) -> bool {
        Arc::ptr_eq(&self.image, &compiled.image)
    }

    /// If this unwinds, the instance must be dropped.
    #[inline(always)]
    pub fn crank(
        &mut self,
        fuel: u64,
        delivery: &Delivery<'_>,
        host: &mut dyn Host,
        spare: &mut Spare,
    ) -> (End, u64) {
        self.enter(fuel, Some(delivery), delivery.size_bytes(), host, spare)
    }

    /// The same, for a delivery that is in the form that a vat takes.
    pub fn crank_laid_out(
        &mut self,
        fuel: u64,
        delivery: Vec<u8>,
        host: &mut dyn Host,
        spare: &mut Spare,
    ) -> (End, u64) {
        let bytes = delivery.len();
        self.store.data_mut().reply = delivery;
        self.enter(fuel, None, bytes, host, spare)
    }

    #[inline(always)]
    fn enter(
        &mut self,
        fuel: u64,
        delivery: Option<&Delivery<'_>>,
        bytes: usize,
        host: &mut dyn Host,
        spare: &mut Spare,
    ) -> (End, u64) {
        let fuel = fuel.min(MAX_FUEL);
        let mut crank = Crank {
            host,
            delivery,
            host_fuel: fuel,
            given_fuel: fuel,
            crossed_bytes: 0,
            paid_bytes: LOT_BYTES,
            earned_fuel: 0,
            replayed_bytes: 0,
            room_bytes: MAX_STATE_BYTES.saturating_sub(bytes) as u64,
            end: None,
            spare,
        };
        self.store.data_mut().crank = Some(CrankPointer(NonNull::from(&mut crank).cast()));
        let result = self.entry.call(&mut self.store, (bytes as u32, fuel as i64));
        self.store.data_mut().crank = None;

        let (host_fuel, fuel) =
            (fuel + crank.earned_fuel / HOST_SHARE - crank.host_fuel, fuel + crank.earned_fuel);
        let left = result.as_ref().copied().unwrap_or_else(|_| self.fuel.get(&mut self.store).unwrap_i64());
        let code_fuel = fuel.saturating_sub_signed(left);
        let grown_bytes = parts(&mut self.store).0.len() - self.initial_bytes;
        let used = code_fuel.saturating_add(host_fuel);
        let charged = fuel.min(used.saturating_add((grown_bytes / GROWN_BYTES_PER_FUEL) as u64));
        match (result, crank.end) {
            _ if left < 0 => (End::OutOfFuel, fuel),
            (Ok(_), _) if used >= fuel => (End::OutOfFuel, fuel),
            (Ok(_), Some(end)) => (end, charged),
            (Ok(_), None) => (End::Trap("the vat returned without ending its crank".into()), charged),
            (Err(error), announced) => end_by_trap(error, announced, charged, fuel),
        }
    }

    /// Gives the instance back as new, unless its memory has grown.
    pub fn reset(mut self: Box<Self>) -> Option<Box<Self>> {
        let (memory, cards, state) = parts(&mut self.store);
        if memory.len() != self.initial_bytes {
            return None;
        }
        state.seals.reset(cards);
        self.image.restore(memory, cards);
        state.reply.clear();
        state.reply.shrink_to(KEPT_REPLY_BYTES);
        Some(self)
    }
}

/// How a crank ended that did not return, and what it is charged.
#[cold]
fn end_by_trap(error: wasmtime::Error, announced: Option<End>, charged: u64, fuel: u64) -> (End, u64) {
    match error.downcast::<Stop>() {
        Ok(Stop(End::OutOfFuel)) => (End::OutOfFuel, fuel),
        Ok(Stop(end)) => (end, charged),
        Err(error) => match (error.downcast_ref(), announced) {
            // A panic reports itself and then aborts.
            (Some(Trap::UnreachableCodeReached), Some(end @ End::Trap(_))) => (end, charged),
            (Some(Trap::UnreachableCodeReached), _) => (End::Trap("the vat aborted".into()), charged),
            // Other traps come before the meter has been paid, so assume the worst.
            (Some(Trap::StackOverflow), _) => (End::Trap("the vat overflowed its stack".into()), fuel),
            (Some(Trap::MemoryOutOfBounds), _) => {
                (End::Trap("the vat overflowed its stack, or reached outside its memory".into()), fuel)
            }
            (Some(_), _) => (End::Trap(format!("{error:#}")), fuel),
            // Whatever the vat does wrong is a trap or a `Stop`.
            (None, _) => (End::HostFailed(format!("{error:#}")), charged),
        },
    }
}
