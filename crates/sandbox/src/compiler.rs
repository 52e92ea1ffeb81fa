//! Turns modules into code that is ready to instantiate, once a process and, with a cache, once a machine.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use vatkeep_abi::CodeId;
use wasmtime::{Config, Engine, InstancePre, Linker, Module, ProfilingStrategy};

use crate::cache::Cache;
use crate::instance::{State, initial_image};
use crate::memory::Image;
use crate::pages::Pages;
use crate::places::Places;
use crate::{MAX_MODULE_BYTES, MAX_STACK_BYTES, check, child, imports, program, rewrite};

#[derive(Clone)]
pub(crate) struct Compiled {
    pub linked: InstancePre<State>,
    pub image: Arc<Image>,
}

/// Cheap to clone; clones share what has been compiled. It keeps no threads while idle.
#[derive(Clone)]
pub struct Compiler(Arc<Shared>);

struct Shared {
    linker: Linker<State>,
    cache: Option<Cache>,
    places: Places,
    /// Never held while compiling, so a deploy does not hold up the kernel's thread.
    ready: Mutex<HashMap<CodeId, Compiled>>,
    /// Threads that want one module take turns, so that only the first makes it. Each would hold its native code twice.
    turns: Mutex<HashMap<CodeId, Weak<Mutex<()>>>>,
}

fn config() -> Config {
    let mut config = Config::new();
    config
        .max_wasm_stack(MAX_STACK_BYTES)
        .cranelift_nan_canonicalization(true)
        .memory_may_move(false)
        .with_host_memory(Arc::new(Pages::default()))
        // A vat's data is a few pages, which are cheaper to copy than to map.
        .memory_init_cow(false)
        .table_lazy_init(false)
        // Its threads would stay for good, so only a child has them.
        .parallel_compilation(false)
        .wasm_backtrace_max_frames(None)
        .generate_address_map(false);
    if std::env::var_os("VATKEEP_PERF_MAP").is_some() {
        config.profiler(ProfilingStrategy::PerfMap);
    }
    config
}

/// An engine that has compiled keeps several MiB of buffers for as long as it lasts, so this has its own.
pub(crate) fn native_code(module: &[u8], is_parallel: bool) -> Result<Vec<u8>, String> {
    let rewritten = rewrite::instrument(module, check::check(module)?.as_ref())?;
    Engine::new(config().parallel_compilation(is_parallel))
        .and_then(|compiler| compiler.precompile_module(&rewritten))
        .map_err(|error| format!("the module does not compile: {error:#}"))
}

impl Compiler {
    /// Kernels that run as one user should share `cache_dir`. It is made if it is missing, and may be emptied at
    /// any time.
    pub fn new(cache_dir: Option<PathBuf>) -> Result<Self, String> {
        Self::within(u64::MAX, cache_dir, true)
    }

    /// It compiles only as many modules at once as this much memory and the cores allow, but at least one. Unless the cache
    /// `is_shared`, a module that leaves the store leaves that too.
    pub fn within(memory_bytes: u64, cache_dir: Option<PathBuf>, is_shared: bool) -> Result<Self, String> {
        if child::is_in_use() {
            child::check()?;
        }
        let linker = Engine::new(&config())
            .and_then(|engine| imports::linker(&engine))
            .map_err(|error| format!("cannot start wasmtime: {error:#}"))?;
        let (cache, places) = (cache_dir.map(|dir| Cache::new(dir, is_shared)), Places::within(memory_bytes));
        Ok(Self(Arc::new(Shared { linker, cache, places, ready: Mutex::default(), turns: Mutex::default() })))
    }

    /// Does the slow part of [`vatkeep_abi::Vm::load`] on the calling thread, or says what is wrong with the module.
    pub fn prepare(&self, module: &[u8]) -> Result<CodeId, String> {
        let code = CodeId(blake3::hash(module).into());
        self.compiled(code, module).map(|_| code)
    }

    /// The same for a module that is not at hand. Returns false unless this process or the cache has its code.
    pub fn prepare_compiled(&self, code: CodeId) -> bool {
        let turn = self.turn(code);
        let _turn = lock(&turn);
        let cached = || {
            let compiled = self.load(&self.0.cache.as_ref()?.get(self.0.linker.engine(), code)?).ok()?;
            Some(self.ready().entry(code).or_insert(compiled).clone())
        };
        self.get(code).or_else(cached).is_some()
    }

    pub(crate) fn get(&self, code: CodeId) -> Option<Compiled> {
        self.ready().get(&code).cloned()
    }

    pub(crate) fn forget(&self, code: CodeId) {
        self.ready().remove(&code);
    }

    pub(crate) fn purge(&self, code: CodeId) {
        self.0.cache.iter().for_each(|cache| cache.remove(self.0.linker.engine(), code));
    }

    pub(crate) fn compiled(&self, code: CodeId, module: &[u8]) -> Result<Compiled, String> {
        let turn = self.turn(code);
        let _turn = lock(&turn);
        if let Some(compiled) = self.get(code) {
            return Ok(compiled);
        }
        let compiled = match program::split(module).filter(|_| module.len() <= MAX_MODULE_BYTES) {
            Some((interpreter, program)) => {
                let interpreter = self.compiled(CodeId(blake3::hash(interpreter).into()), interpreter)?;
                let image = Arc::new(program::load(&interpreter, program)?);
                Compiled { image, ..interpreter }
            }
            None => self.compile(code, module)?,
        };
        Ok(self.ready().entry(code).or_insert(compiled).clone())
    }

    fn turn(&self, code: CodeId) -> Arc<Mutex<()>> {
        let mut turns = lock(&self.0.turns);
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&code).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(code, Arc::downgrade(&turn));
        turn
    }

    fn compile(&self, code: CodeId, module: &[u8]) -> Result<Compiled, String> {
        let Shared { linker, cache, places, .. } = &*self.0;
        let engine = linker.engine();
        let compile = || {
            check::check(module)?;
            let taken = places.take();
            if child::is_in_use() {
                child::compile(module, taken.threads)
            } else {
                native_code(module, false)
            }
        };
        let native = match cache {
            Some(cache) => cache.get_or_compile(engine, code, compile),
            None => compile(),
        }?;
        self.load(&native)
    }

    /// `native` must come from [`native_code`].
    fn load(&self, native: &[u8]) -> Result<Compiled, String> {
        let linker = &self.0.linker;
        // SAFETY: these are the bytes that `precompile_module` gave: here, in a child, or by their checksum, for the cache.
        let native = unsafe { Module::deserialize(linker.engine(), native) }
            .map_err(|error| format!("the module's code cannot be loaded: {error:#}"))?;
        let linked = linker
            .instantiate_pre(&native)
            .map_err(|error| format!("the module needs a host function that this kernel lacks: {error:#}"))?;
        let image = initial_image(&linked).map_err(|error| format!("the module cannot start: {error:#}"))?;
        Ok(Compiled { linked, image: Arc::new(image) })
    }

    fn ready(&self) -> MutexGuard<'_, HashMap<CodeId, Compiled>> {
        lock(&self.0.ready)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
