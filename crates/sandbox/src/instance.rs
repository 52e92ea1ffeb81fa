//! One instance of a module, which runs crank after crank.
//!
//! Between cranks its memory, cards and globals are those of a new instance. WebAssembly cannot shrink a memory,
//! and a later crank could tell that it had grown, so an instance that grew is thrown away instead.

use std::ptr::NonNull;
use std::sync::Arc;
use std::{error, fmt, mem};

use vatkeep_abi::{Delivery, End, Host};
use vatkeep_guest::layout::Writer;
use wasmtime::{Global, InstancePre, Memory, ResourceLimiter, Store, Trap, TypedFunc, Val};

use crate::MAX_MEMORY_BYTES;
use crate::barrier::{CARDS_EXPORT, MEMORY_EXPORT};
use crate::check::ENTRY;
use crate::compiler::Compiled;
use crate::memory::Image;

const MAX_TABLE_ELEMENTS: usize = 1 << 16;
/// A reply buffer larger than this is not kept for the next crank.
const KEPT_REPLY_BYTES: usize = 256 << 10;
/// About what it costs to fault in a page of new memory and give it back.
const GROWN_BYTES_PER_FUEL: usize = 2;

/// What the imports work with.
#[derive(Default)]
pub struct State {
    /// Set only while [`Instance::crank`] is borrowing the host.
    host: Option<HostPointer>,
    /// The vat's memory and the cards.
    pub memories: Option<(Memory, Memory)>,
    /// The delivery or reply that `take` gives.
    pub reply: Vec<u8>,
    /// What is left for calls to the host. They are counted apart from wasmtime's fuel, which is slower to reach.
    pub host_fuel: u64,
    pub end: Option<End>,
}

struct HostPointer(NonNull<dyn Host>);

// SAFETY: wasmtime wants a store's data to be `Send`. The pointer is there only within one call on one thread.
unsafe impl Send for HostPointer {}

impl State {
    pub fn host(&mut self) -> (&mut dyn Host, &mut Vec<u8>) {
        let host = self.host.as_mut().expect("a module's code runs only in a crank");
        // SAFETY: `Instance::crank` is on the stack, and holds the exclusive borrow that this came from.
        (unsafe { host.0.as_mut() }, &mut self.reply)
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
        if desired > MAX_MEMORY_BYTES { Err(Stop(End::OutOfMemory).into()) } else { Ok(true) }
    }

    fn memory_grow_failed(&mut self, _: wasmtime::Error) -> wasmtime::Result<()> {
        Err(Stop(End::OutOfMemory).into())
    }

    fn table_growing(&mut self, _: usize, desired: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        Ok(desired <= MAX_TABLE_ELEMENTS)
    }
}

pub struct Instance {
    store: Store<State>,
    entry: TypedFunc<u32, ()>,
    memory: Memory,
    cards: Memory,
    initial_bytes: usize,
    globals: Vec<(Global, Val)>,
    image: Arc<Image>,
}

fn instantiate(linked: &InstancePre<State>) -> wasmtime::Result<(Store<State>, wasmtime::Instance, Memory)> {
    let mut store = Store::new(linked.module().engine(), State::default());
    store.limiter(|state| state);
    // wasmtime initialises memory and tables with compiled code, which uses fuel.
    store.set_fuel(u64::MAX)?;
    let instance = linked.instantiate(&mut store)?;
    let memory = instance.get_memory(&mut store, MEMORY_EXPORT).expect("the barrier exports the memory");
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
        let cards = instance.get_memory(&mut store, CARDS_EXPORT).expect("the barrier exports the cards");
        store.data_mut().memories = Some((memory, cards));
        let globals: Vec<_> =
            instance.exports(&mut store).filter_map(|export| export.into_global()).collect();
        Ok(Box::new(Self {
            entry: instance.get_typed_func(&mut store, ENTRY)?,
            memory,
            cards,
            initial_bytes: memory.data_size(&store),
            globals: globals.into_iter().map(|global| (global, global.get(&mut store))).collect(),
            image: compiled.image.clone(),
            store,
        }))
    }

    /// If this unwinds, the instance must be dropped.
    pub fn crank(&mut self, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        self.store.set_fuel(fuel).expect("fuel is on");
        let state = self.store.data_mut();
        state.reply.clear();
        Writer(&mut state.reply).delivery(delivery);
        let delivery_bytes = state.reply.len() as u32;
        state.host_fuel = fuel;
        // SAFETY: this changes only the lifetime, and the pointer is cleared or dropped before the borrow ends.
        let host =
            unsafe { mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(NonNull::from(host)) };
        state.host = Some(HostPointer(host));

        let result = self.entry.call(&mut self.store, delivery_bytes);

        let code_fuel = fuel - self.store.get_fuel().expect("fuel is on");
        let grown_bytes = self.memory.data_size(&self.store) - self.initial_bytes;
        let state = self.store.data_mut();
        state.host = None;
        let used = code_fuel.saturating_add(fuel - state.host_fuel);
        let charged = fuel.min(used.saturating_add((grown_bytes / GROWN_BYTES_PER_FUEL) as u64));
        match (result.map_err(|error| error.downcast::<Stop>()), state.end.take()) {
            (Ok(()), _) if used >= fuel => (End::OutOfFuel, fuel),
            (Ok(()), Some(end)) => (end, charged),
            (Ok(()), None) => (End::Trap("the vat returned without ending its crank".into()), charged),
            (Err(Ok(Stop(End::OutOfFuel))), _) => (End::OutOfFuel, fuel),
            (Err(Ok(Stop(end))), _) => (end, charged),
            (Err(Err(error)), announced) => match (error.downcast_ref(), announced) {
                // A panic reports itself and then aborts.
                (Some(Trap::UnreachableCodeReached), Some(end @ End::Trap(_))) => (end, charged),
                (Some(Trap::UnreachableCodeReached), _) => (End::Trap("the vat aborted".into()), charged),
                // Other traps lose the count of the function that they were in, so assume the worst.
                (Some(Trap::OutOfFuel), _) => (End::OutOfFuel, fuel),
                (Some(Trap::StackOverflow), _) => (End::Trap("the vat overflowed its stack".into()), fuel),
                (Some(Trap::MemoryOutOfBounds), _) => {
                    (End::Trap("the vat overflowed its stack, or reached outside its memory".into()), fuel)
                }
                _ => (End::Trap(format!("{error:#}")), fuel),
            },
        }
    }

    /// Gives the instance back as new, unless its memory has grown.
    pub fn reset(mut self: Box<Self>) -> Option<Box<Self>> {
        if self.memory.data_size(&self.store) != self.initial_bytes {
            return None;
        }
        for (global, initial) in &self.globals {
            global.set(&mut self.store, *initial).expect("it is mutable, and the value is its own");
        }
        let cards: *mut [u8] = self.cards.data_mut(&mut self.store);
        let (memory, state) = self.memory.data_and_store_mut(&mut self.store);
        // SAFETY: the two memories do not overlap, and nothing can move or reach either while the store is borrowed.
        self.image.restore(memory, unsafe { &mut *cards });
        state.reply.clear();
        state.reply.shrink_to(KEPT_REPLY_BYTES);
        Some(self)
    }
}
