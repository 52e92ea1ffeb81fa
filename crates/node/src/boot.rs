//! From a store to a running kernel.

mod clocks;
mod standby;

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Instant,
};

use anyhow::{Result, anyhow, ensure};
use vatkeep_abi::{CodeId, Delivery, End, Host, Progress, SlowWork, Vm};
use vatkeep_engine::{Engine, Options};
use vatkeep_kernel::{Boot, BootError, Kernel, Now, Recovery, Start, Storage};
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_store::{Dating, Reader, Store};
use vatkeep_wire::Incarnation;

pub(crate) use self::{clocks::MachineClock, standby::Standby};
use crate::{Config, outlets::Outlets, random, shared::Shared};

/// The checkpoint as the kernel reads it. A read that fails unwinds to [`unless_unreadable`].
pub(crate) struct Rows(pub Reader);

/// The sandbox, which with copies also tells them of each module that it loads.
struct Runner {
    sandbox: Sandbox,
    copies: Option<Outlets>,
}

impl Runner {
    fn new(shared: &Shared, has_copies: bool) -> Self {
        Self {
            sandbox: Sandbox::new(shared.compiler.clone()),
            copies: has_copies.then(|| shared.outlets.clone()),
        }
    }
}

impl Vm for Runner {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.sandbox.load(code, module)?;
        self.copies.iter().for_each(|copies| copies.share_module(code, module));
        Ok(())
    }

    fn prepare(&mut self, code: CodeId, module: &[u8]) -> Option<SlowWork> {
        self.sandbox.compile_aside(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        self.sandbox.run(code, fuel, delivery, host)
    }

    fn run_aside(
        &mut self,
        vat: u32,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        self.sandbox.run_on_thread(vat, code, fuel, delivery, host)
    }

    fn unload(&mut self, code: CodeId) {
        self.sandbox.unload(code);
    }

    fn purge(&mut self, code: CodeId) {
        self.sandbox.purge(code);
    }

    fn abandon(&mut self, vat: u32) {
        self.sandbox.abandon(vat);
    }

    fn recycle(&mut self, end: End) {
        self.sandbox.recycle(end);
    }
}

fn unwind<T>(error: vatkeep_store::Error) -> T {
    resume_unwind(Box::new(error))
}

impl Storage for Rows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.get(key, found).unwrap_or_else(unwind);
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, visit).unwrap_or_else(unwind);
    }

    fn try_get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Option<SlowWork> {
        self.0.try_get(key, found).unwrap_or_else(unwind).map(|miss| Box::new(|| miss.fetch()) as _)
    }

    fn try_scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Option<SlowWork> {
        self.0.try_scan(from, visit).unwrap_or_else(unwind).map(|miss| Box::new(|| miss.fetch()) as _)
    }

    fn expect(&mut self, keys: &[&[u8]]) {
        self.0.expect(keys);
    }

    fn room_bytes(&self) -> u64 {
        self.0.room_bytes()
    }

    fn is_upgraded(&self) -> bool {
        self.format() > vatkeep_store::SHARED_FORMAT
    }

    fn format(&self) -> u32 {
        self.0.format()
    }

    fn try_vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>, SlowWork> {
        self.0.try_vacant_until(from).unwrap_or_else(unwind).map_err(|miss| Box::new(|| miss.fetch()) as _)
    }
}

/// Runs something that uses a kernel. After an error that kernel is half-way through a step, and must be dropped.
pub(crate) fn unless_unreadable<T>(step: impl FnOnce() -> T) -> Result<T, vatkeep_store::Error> {
    catch_unwind(AssertUnwindSafe(step)).map_err(|payload| match payload.downcast() {
        Ok(error) => *error,
        Err(bug) => resume_unwind(bug),
    })
}

pub(crate) struct Booted {
    pub engine: Engine,
    pub reader: Reader,
    pub unnoted: Unnoted,
}

/// To be noted once the boot's record is durable.
pub(crate) struct Unnoted {
    pub incarnation: Incarnation,
    /// The directory has a request, which would otherwise be carried out again.
    pub was_pending: bool,
}

/// Call it under [`unless_unreadable`]. An error here is one that only an operator can put right.
pub(crate) fn boot(
    shared: &std::sync::Arc<Shared>,
    store: &Store,
    is_copied: bool,
    copies: Option<vatkeep_copies::Status>,
    mut standby: Option<Standby>,
    dating: Option<(Dating, Instant)>,
) -> Result<Booted> {
    let began = Instant::now();
    let (config, dir) = (&shared.config, &shared.dir);
    let roster = shared.members().others(config.id);
    let (is_pending, last) = (dir.has_pending_incarnation()?, dir.last_incarnation()?);
    let has_copies = copies.is_some();
    let is_only_copy =
        copies.as_ref().is_none_or(|status| status.copies.iter().filter(|copy| copy.voter).count() < 2);
    let has_stayed_up = copies.as_ref().is_some_and(|status| status.has_stayed_up);
    // Only the copy that founded the log knew why it did.
    let is_first_run = copies.as_ref().map_or(is_pending, |copies| copies.is_first_log);
    let asked_elsewhere = copies.and_then(|copies| copies.incarnation_to_end).map(Incarnation);
    let is_asked = match dir.incarnation_to_end()?.max(asked_elsewhere) {
        Some(ended) if has_copies => stored_incarnation(config, store)?.is_none_or(|stored| stored <= ended),
        asked => asked.is_some(),
    };
    // A directory that was put together again has no note of the last incarnation.
    let has_run = Incarnation((is_asked || !is_first_run).into());
    let afresh = Start::NewIncarnation { after: last.max(asked_elsewhere.unwrap_or_default()).max(has_run) };
    let start = match (is_asked, is_copied) {
        (true, _) => afresh,
        (false, true) => Start::Copied,
        (false, false) => Start::Resume,
    };
    if is_asked || is_copied {
        crate::files::write_file(&dir.roster_restored_path(), b"", 0o644)?;
        shared.doubt_charter();
    }
    let key = shared.members().lasting_secret;
    let replayed = standby.as_ref().map_or(0, |it| it.through).max(store.snapshot().position().index);
    let behind = store.last().index.saturating_sub(replayed);
    let clock = [MachineClock::of(shared)?, MachineClock::while_alone(shared)?];
    let mut start_as = |start| {
        let (recovery, reader) = match standby.take().and_then(|standby| standby.finish(store)) {
            Some(replayed) => replayed,
            None => replay(config, Runner::new(shared, has_copies), store, key)?,
        };
        Ok((clocks::date(recovery, shared, start, clock, dating.as_ref()).boot(&roster)?, reader))
    };
    let recovered = match start_as(start) {
        _ if store.is_empty() && !dir.may_start_empty()? => Err(BootError::Empty),
        // Only a copy with a request founds an empty log, and another may be the first to boot from it.
        Err(BootError::Empty) if is_pending || has_copies => start_as(afresh),
        recovered => recovered,
    };
    let (mut kernel, reader) = recovered.map_err(|error| match error {
        BootError::Empty => anyhow!(
            "the store in {} is empty, but this kernel has run before. Bring the store back, restore a backup, or \
             start a new incarnation, which breaks every reference that peers hold. If it has never run, bring the file \
             `first-run` from where `init` made it",
            dir.store_path().display()
        ),
        other => anyhow!("cannot use the store in {}: {other}", dir.store_path().display()),
    })?;
    if is_copied {
        kernel.record_action(vatkeep_kernel::admin::RESTORED.to_owned());
    }
    if start == afresh {
        kernel.greet_every_member();
    }
    let unlisted = if is_asked || is_copied { shared.recall_revocations(&mut kernel)? } else { Vec::new() };
    kernel.set_entropy(random);
    kernel.set_meter(Box::new(crate::meter::ThreadMeter::new()));
    kernel.set_crew(Box::new(crate::crew::Helpers::new(config, shared.compiler.clone(), reader.clone())));
    kernel.set_row_cache_bytes(config.memory().row_cache_bytes());
    let incarnation = kernel.status().incarnation;
    ensure!(
        incarnation >= last,
        "the store in {} is of incarnation {incarnation}, which ended when {last} began. Bring that one's store, or \
         start a new incarnation",
        dir.store_path().display()
    );
    tracing::info!(
        "running as incarnation {incarnation}, after a boot of {} ms with {behind} entries to replay",
        began.elapsed().as_millis()
    );
    shared.list_earlier_revocations(&kernel, unlisted);
    let options = Options {
        links: config.links,
        read_barrier: has_copies,
        is_only_copy,
        has_stayed_up,
        spare_wait_us: config.spare_wait_ms.map(|ms| u64::from(ms) * 1000),
        ..Options::default()
    };
    let engine = Engine::new(kernel, config.id, &roster, options, shared.now(), u64::from_le_bytes(random()));
    Ok(Booted { engine, reader, unnoted: Unnoted { incarnation, was_pending: is_pending } })
}

/// Whether a kernel with this config could boot from the store. Nothing is written.
pub(crate) fn check(config: &Config, store: &Store) -> Result<()> {
    unless_unreadable(|| stored_incarnation(config, store))??.ok_or(BootError::Empty)?;
    Ok(())
}

/// `None` if no kernel has run on the store. Call it under [`unless_unreadable`]. Nothing is written.
pub(crate) fn stored_incarnation(config: &Config, store: &Store) -> Result<Option<Incarnation>> {
    Ok(stored_kernel(config, store)?.map(|mut kernel| kernel.status().incarnation))
}

pub(crate) fn stored_kernel(config: &Config, store: &Store) -> Result<Option<Kernel>> {
    let compiler = Compiler::new(None).map_err(|error| anyhow!(error))?;
    let runner = Runner { sandbox: Sandbox::new(compiler), copies: None };
    match replay(config, runner, store, random())?.0.at(Now::default(), Start::Copied).boot(&[]) {
        Err(BootError::Empty) => Ok(None),
        booted => Ok(Some(booted?)),
    }
}

/// [`Recovery::at`] says later when and how it starts.
fn begin_recovery(config: &Config, runner: Runner, reader: &Reader, key: [u8; 32]) -> Recovery {
    let boot = Boot { id: config.id, now: Now::default(), entropy: random(), key, start: Start::Resume };
    Recovery::new(Box::new(Rows(reader.clone())), Box::new(runner), config.memory().fit(config.limits), boot)
}

fn replay(
    config: &Config,
    runner: Runner,
    store: &Store,
    key: [u8; 32],
) -> Result<(Recovery, Reader), BootError> {
    let (reader, tail) = store.recover();
    let mut recovery = begin_recovery(config, runner, &reader, key);
    for record in tail {
        recovery.replay(&record.unwrap_or_else(unwind))?;
    }
    Ok((recovery, reader))
}
