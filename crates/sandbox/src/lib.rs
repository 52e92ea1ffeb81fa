//! Runs vats on wasmtime.
//!
//! A crank's end and fuel depend only on its module, its delivery and the host's answers. There is no WASI, no
//! thread and no clock, NaNs are canonical, and every crank starts from the module's initial memory and globals.
//! `vatkeep-guest` describes the interface that a module sees.
//!
//! A [`Compiler`] is shared between threads. A [`Sandbox`] belongs to one kernel's thread, which needs
//! [`MAX_STACK_BYTES`] of stack on top of its own.

mod cache;
mod check;
mod compiler;
mod imports;
mod instance;
mod memory;
mod pages;
mod rewrite;

pub use compiler::Compiler;

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use vatkeep_abi::{CodeId, Delivery, End, Host, SlowWork, Vm};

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

/// One instance for each module, shared by all the vats that run it.
pub struct Sandbox {
    compiler: Compiler,
    modules: HashMap<CodeId, Loaded>,
    /// What other threads have made of modules, until they are loaded.
    aside: HashMap<CodeId, Arc<OnceLock<Result<Compiled, String>>>>,
    spare: Spare,
}

struct Loaded {
    compiled: Compiled,
    /// Only ever one that has been reset. It is out of here during a crank, so a panic discards it.
    instance: Option<Box<Instance>>,
}

impl Sandbox {
    pub fn new(compiler: Compiler) -> Self {
        Self { compiler, modules: HashMap::default(), aside: HashMap::default(), spare: Spare::default() }
    }

    /// For [`Vm::prepare`], where there is another thread to do it. [`Vm::load`] then gives its result.
    pub fn compile_aside(&mut self, code: CodeId, module: &[u8]) -> Option<SlowWork> {
        if self.aside.contains_key(&code) || self.compiler.has(code) {
            return None;
        }
        let (compiler, module, result) =
            (self.compiler.clone(), module.to_vec(), self.aside.entry(code).or_default().clone());
        Some(Box::new(move || _ = result.set(compiler.compiled(code, &module))))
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

impl Vm for Sandbox {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        let compiled = match self.aside.remove(&code).and_then(|result| result.get().cloned()) {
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
                return (End::HostFailed(format!("cannot make an instance of its module: {error:#}")), 0);
            }
            loaded = self.modules.get_mut(&code).expect("it was just found");
        }
        let mut instance = loaded.instance.take().expect("one was made");
        let outcome = instance.crank(fuel, &delivery, host, &mut self.spare);
        loaded.instance = instance.reset();
        outcome
    }

    fn recycle(&mut self, end: End) {
        self.spare.keep(end);
    }
}
