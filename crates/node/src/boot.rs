//! From a store to a running kernel.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use anyhow::{Result, anyhow};
use vatkeep_engine::{Engine, Options};
use vatkeep_kernel::{Boot, BootError, Recovery, Start, Storage};
use vatkeep_sandbox::Sandbox;
use vatkeep_store::{Reader, Store};

use crate::{random, shared::Shared};

/// The checkpoint as the kernel reads it. A read that fails unwinds to [`unless_unreadable`].
struct Rows(Reader);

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
}

/// Runs something that uses a kernel. After an error that kernel is half-way through a step, and must be dropped.
pub(crate) fn unless_unreadable<T>(step: impl FnOnce() -> T) -> Result<T, vatkeep_store::Error> {
    catch_unwind(AssertUnwindSafe(step)).map_err(|payload| match payload.downcast() {
        Ok(error) => *error,
        Err(bug) => resume_unwind(bug),
    })
}

/// Call it under [`unless_unreadable`]. An error here is one that only an operator can put right.
pub(crate) fn boot(shared: &Shared, store: &Store, start: Start) -> Result<(Engine, Reader)> {
    let config = &shared.config;
    let (reader, tail) = store.recover();
    let sandbox = Sandbox::new(shared.compiler.clone());
    let boot = Boot { id: config.id, now: shared.now(), entropy: random(), start };
    let mut recovery = Recovery::new(Box::new(Rows(reader.clone())), Box::new(sandbox), config.limits, boot);
    let explain = |error| {
        let store = shared.dir.store_path();
        match error {
            BootError::Empty => anyhow!(
                "the store in {} is empty, but this kernel has run before. Bring the store back, restore a backup, \
                 or start a new incarnation, which breaks every reference that peers hold",
                store.display()
            ),
            other => anyhow!("cannot use the store in {}: {other}", store.display()),
        }
    };
    for record in tail {
        recovery.replay(&record.unwrap_or_else(unwind)).map_err(explain)?;
    }
    let roster = shared.members().others(config.id);
    let kernel = recovery.boot(&roster).map_err(explain)?;
    let options =
        Options { links: config.links, read_barrier: config.copies.is_some(), ..Options::default() };
    Ok((Engine::new(kernel, config.id, &roster, options, shared.now(), u64::from_le_bytes(random())), reader))
}
