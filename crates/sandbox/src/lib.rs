//! Runs vats on wasmtime.
//!
//! A crank's end and fuel depend only on its module, its delivery and the host's answers. There is no WASI, no
//! thread and no clock, NaNs are canonical, and every crank starts from the module's initial memory and globals.
//! `vatkeep-guest` describes the interface that a module sees.
//!
//! A [`Compiler`] is shared between threads. A [`Sandbox`] belongs to one kernel's thread, which needs
//! [`MAX_STACK_BYTES`] of stack on top of its own.

mod aside;
mod cache;
mod check;
mod child;
mod compiler;
mod imports;
mod instance;
mod memory;
mod pages;
mod places;
mod program;
mod rewrite;
mod scarcity;
mod seals;

pub use child::compile_in_children;
pub use compiler::Compiler;
pub use program::with_program;

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use vatkeep_abi::{CodeId, Delivery, End, Host, Progress, SlowWork, Vm};

use crate::aside::Aside;
use crate::compiler::Compiled;
use crate::instance::{Instance, Spare};

/// The most bytes in a module.
pub const MAX_MODULE_BYTES: usize = 8 << 20;
/// The most linear memory that a module may start with: its stack and its data.
pub const MAX_INITIAL_MEMORY_BYTES: usize = 16 << 20;
/// The most linear memory that a crank may use.
pub const MAX_MEMORY_BYTES: usize = 128 << 20;
/// The most native stack that a crank may use.
pub const MAX_STACK_BYTES: usize = 512 << 10;

/// Each instance reserves 8 GiB of addresses, and one is made again in well under a millisecond.
const MAX_INSTANCES: usize = 256;
/// Each instance has its own copy of its module's data, so a sandbox that only helps another takes this much of them.
const MAX_SHARED_BYTES: usize = 64 << 20;
/// Each may take a core and a crank's memory. A crank that finds none free looks again after a wait.
const MAX_CRANK_THREADS: usize = 4;
const THREAD_WAIT: std::time::Duration = std::time::Duration::from_millis(5);

/// One instance for each module, shared by all the vats that run it.
pub struct Sandbox {
    compiler: Compiler,
    modules: HashMap<CodeId, Loaded>,
    /// What other threads have made of modules, until they are loaded.
    prepared: HashMap<CodeId, Arc<OnceLock<Result<Compiled, String>>>>,
    /// By vat.
    asides: HashMap<u32, Aside>,
    /// Each thread that runs a crank has a clone.
    threads: Arc<aside::Instances>,
    spare: Spare,
}

struct Loaded {
    compiled: Compiled,
    /// Only ever one that has been reset. It is out of here during a crank, so a panic discards it.
    instance: Option<Box<Instance>>,
}

impl Sandbox {
    pub fn new(compiler: Compiler) -> Self {
        Self {
            compiler,
            modules: HashMap::default(),
            prepared: HashMap::default(),
            asides: HashMap::default(),
            threads: Arc::default(),
            spare: Spare::default(),
        }
    }

    /// Loads a module that another sandbox with the same compiler has. Returns false if none has, or this one has no room for it.
    pub fn share(&mut self, code: CodeId) -> bool {
        if self.modules.contains_key(&code) {
            return true;
        }
        let held_bytes: usize =
            self.modules.values().map(|loaded| loaded.compiled.image.copied_bytes()).sum();
        let fits = |compiled: &Compiled| held_bytes + compiled.image.copied_bytes() <= MAX_SHARED_BYTES;
        let Some(compiled) = self.compiler.get(code).filter(fits) else { return false };
        self.modules.insert(code, Loaded { compiled, instance: None });
        true
    }

    /// For [`Vm::prepare`], where there is another thread to do it. [`Vm::load`] then gives its result.
    pub fn compile_aside(&mut self, code: CodeId, module: &[u8]) -> Option<SlowWork> {
        if self.prepared.contains_key(&code) || self.compiler.get(code).is_some() {
            return None;
        }
        let (compiler, module, result) =
            (self.compiler.clone(), module.to_vec(), self.prepared.entry(code).or_default().clone());
        Some(Box::new(move || _ = result.set(compiler.compiled(code, &module))))
    }

    /// For [`Vm::run_aside`], where there is another thread to wait for it.
    pub fn run_on_thread(
        &mut self,
        vat: u32,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        let aside = match self.asides.remove(&vat) {
            Some(aside) => aside,
            None if Arc::strong_count(&self.threads) > MAX_CRANK_THREADS => {
                return Progress::After(Box::new(|| std::thread::sleep(THREAD_WAIT)));
            }
            None => match Aside::start(
                self.modules[&code].compiled.clone(),
                fuel,
                delivery,
                host,
                self.threads.clone(),
            ) {
                Ok(aside) => aside,
                Err(error) => {
                    return Progress::Ended(End::HostFailed(format!("cannot start a thread: {error}")), 0);
                }
            },
        };
        let progress = aside.serve(host);
        if !matches!(progress, Progress::Ended(..)) {
            self.asides.insert(vat, aside);
        }
        progress
    }

    /// The other modules' instances make way if there are too many, or too few addresses are left.
    #[cold]
    fn instantiate(&mut self, code: CodeId) -> wasmtime::Result<()> {
        let instances = self.modules.values().filter(|loaded| loaded.instance.is_some()).count();
        let made = (instances < MAX_INSTANCES).then(|| Instance::new(&self.modules[&code].compiled));
        let instance = made.and_then(Result::ok).map(Ok).unwrap_or_else(|| {
            self.modules.values_mut().for_each(|loaded| loaded.instance = None);
            Instance::new(&self.modules[&code].compiled)
        })?;
        self.modules.get_mut(&code).expect("it is loaded").instance = Some(instance);
        Ok(())
    }
}

fn no_instance(error: &wasmtime::Error) -> End {
    End::HostFailed(format!("cannot make an instance of its module: {error:#}"))
}

impl Vm for Sandbox {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        let compiled = match self.prepared.remove(&code).and_then(|result| result.get().cloned()) {
            Some(result) => result,
            None => self.compiler.compiled(code, module),
        }?;
        self.modules.entry(code).or_insert(Loaded { compiled, instance: None });
        Ok(())
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let mut loaded = self.modules.get_mut(&code).expect("a module is loaded before it is run");
        if loaded.instance.is_none() {
            if let Err(error) = self.instantiate(code) {
                return (no_instance(&error), 0);
            }
            loaded = self.modules.get_mut(&code).expect("it was just found");
        }
        let mut instance = loaded.instance.take().expect("one was made");
        let fuel = match delivery {
            Delivery::Start { .. } | Delivery::Upgrade { .. } => {
                fuel.saturating_add(program::fuel_to_read(&loaded.compiled.image))
            }
            _ => fuel,
        };
        let outcome = instance.crank(fuel, &delivery, host, &mut self.spare);
        loaded.instance = instance.reset();
        outcome
    }

    fn unload(&mut self, code: CodeId) {
        self.modules.remove(&code);
        self.compiler.forget(code);
    }

    fn purge(&mut self, code: CodeId) {
        self.unload(code);
        self.compiler.purge(code);
    }

    fn abandon(&mut self, vat: u32) {
        self.asides.remove(&vat);
    }

    fn recycle(&mut self, end: End) {
        self.spare.keep(end);
    }
}
