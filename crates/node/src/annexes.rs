//! Further threads for sockets, TLS and HTTP, each with a runtime. One starts when it is first needed, and lasts as long as the process.

use std::{
    io,
    sync::{Arc, Mutex},
    thread,
};

use tokio::runtime::{Builder, Handle};

use crate::shared::lock;

/// With too few cores, they would only take the kernel's.
const CORES_PER_THREAD: usize = 4;
const MAX_THREADS: usize = 4;

#[derive(Clone)]
pub(crate) struct Annexes {
    pub most: usize,
    started: Arc<Mutex<Vec<Handle>>>,
}

impl Annexes {
    pub fn for_cores(cores: usize) -> Self {
        Self { most: (cores / CORES_PER_THREAD).min(MAX_THREADS), started: Arc::default() }
    }

    /// `None` if its thread cannot be started.
    pub fn get(&self, nth: usize) -> Option<Handle> {
        let mut started = lock(&self.started);
        while started.len() <= nth {
            started.push(start().inspect_err(|error| tracing::warn!("cannot start a thread: {error}")).ok()?);
        }
        Some(started[nth].clone())
    }

    pub fn all(&self) -> Vec<Handle> {
        (0..self.most).map_while(|nth| self.get(nth)).collect()
    }
}

fn start() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("annex".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
