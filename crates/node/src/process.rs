//! Starting and stopping. A process has seven threads: the kernel's (cranks, peers' sockets and the gateway), the first, which watches that, the side
//! thread (handshakes and signals) and one that keeps its pool open, the store's two and the allocator's. Copies add up to seven more, a busy kernel one for its
//! sockets, and a hub a few more. Compiling and backups borrow another while they run.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    runtime::{Builder, Handle},
    signal::unix::{Signal, SignalKind, signal},
    sync::{mpsc, watch},
};
use vatkeep_gateway::Gateway;
use vatkeep_sandbox::Compiler;
use vatkeep_store::{Disk, RealDisk};

use crate::{
    Dir,
    annexes::Annexes,
    backend,
    connect::{accept_forever, listen},
    event_loop::EventLoop,
    home::Home,
    mailbox::Input,
    relay::Relays,
    roster,
    shared::Shared,
    tls::Certificate,
};

/// With too few, replies to many connections would each wait through several syncs.
const TASKS_PER_LOOK: u32 = 512;
/// A new leader makes a handshake with every peer at once.
const FAILOVER_THREADS: usize = 4;

/// Runs the kernel until SIGTERM or SIGINT. SIGHUP reloads the roster and the key.
/// The directory stays locked until the process exits.
pub fn run(dir: &Dir) -> Result<()> {
    run_with(dir, || {
        dir.config()?;
        Ok(Arc::new(RealDisk::open(dir.store_path())?))
    })
}

/// Like [`run`], with the store on `disk`.
pub fn run_on(dir: &Dir, disk: Arc<dyn Disk>) -> Result<()> {
    run_with(dir, || Ok(disk))
}

fn run_with(dir: &Dir, open: impl FnOnce() -> Result<Arc<dyn Disk>>) -> Result<()> {
    // Every runtime's stream hears of a signal, so one that comes from now on waits for the side thread.
    let hangups = Builder::new_current_thread()
        .enable_io()
        .build()?
        // An inherited wish to ignore SIGCHLD would lose the compiler's exit status. A handler replaces it for good.
        .block_on(async { signal(SignalKind::child()).and_then(|_| signal(SignalKind::hangup())) })?;
    let disk = open()?;
    // Side tasks may hold ports until the process exits, and `stop` waits for this lock.
    std::mem::forget(dir.lock()?);
    crate::moving::check_none_is_open(dir)?;
    raise_file_limit();
    crate::avoid_interrupted_core();
    give_back_memory_in_background();
    let most_side_threads = if dir.config()?.copies.is_some() { FAILOVER_THREADS } else { 1 };
    let side_threads = thread::available_parallelism()?.get().min(most_side_threads);
    let side = Builder::new_multi_thread()
        .worker_threads(side_threads)
        .thread_name("side")
        // Longer than between two looks at the copies' lists, so that each does not start a thread.
        .thread_keep_alive(Duration::from_secs(3))
        .enable_all()
        .build()?;
    vatkeep_api::blocking::wait_for_threads(side.handle());
    let (its_dir, its_side) = (dir.clone(), side.handle().clone());
    let ended = crate::relief::run(move || begin(&its_dir, disk, its_side, hangups));
    side.shutdown_background();
    ended
}

/// jemalloc otherwise returns freed pages in the course of later allocations. That would hold up cranks after each
/// checkpoint, and a kernel that fell idle would stay at its peak. The thread sleeps while nothing has been freed.
fn give_back_memory_in_background() {
    use tikv_jemalloc_ctl::{Access, Name, background_thread, max_background_threads};
    // Over its usual 10 s, the buffers of large messages would add 30 MiB to the peak.
    const GIVE_BACK_MS: isize = 1000;
    // SAFETY: this setting is an `ssize_t`. It applies to the threads that start after this.
    let started = unsafe { Name::<isize>::from_c_str(c"arenas.dirty_decay_ms") }
        .and_then(|name| name.write(GIVE_BACK_MS))
        .and_then(|()| max_background_threads::write(1))
        .and_then(|()| background_thread::write(true));
    if let Err(error) = started {
        tracing::warn!("cannot start the thread that gives back memory: {error}");
    }
}

/// A hub needs more than the usual soft limit of 1,024 files.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

fn begin(dir: &Dir, disk: Arc<dyn Disk>, side: Handle, hangups: Signal) -> Result<EventLoop> {
    let config = dir.config()?;
    let runtime = Builder::new_current_thread().enable_all().event_interval(TASKS_PER_LOOK).build()?;
    let roster = roster::Live::read(dir, &config)?;
    let (relays, relayed) = mpsc::unbounded_channel();
    let (cache, is_shared) =
        (dir.path().join(&config.code_cache), config.code_cache != crate::config::default_code_cache());
    let shared = Arc::new(Shared {
        members: watch::Sender::new(Arc::new(roster.members())),
        roster,
        copies: Mutex::new(config.copies.clone()),
        compiler: Compiler::within(config.memory().budget_bytes, Some(cache), is_shared)
            .map_err(|error| anyhow!(error))?,
        certificate: config
            .client_tls
            .as_ref()
            .map(|files| Certificate::open(dir.path(), files))
            .transpose()?,
        archive: crate::archiving::start(dir, &config),
        was_archived: Default::default(),
        traces: crate::traces::Exporter::start(&config, &side)?,
        dir: dir.clone(),
        config,
        mailbox: Default::default(),
        home: runtime.handle().clone(),
        annexes: Annexes::for_cores(thread::available_parallelism()?.get()),
        side,
        started: Instant::now(),
        relays: Relays::new(relays),
        office: Default::default(),
        turns: Default::default(),
        outlets: Default::default(),
        figures: Default::default(),
        alarms: Default::default(),
    });
    let config = &shared.config;
    shared.announce_roster();
    start_side_tasks(&shared, hangups)?;
    let gateway = Gateway::bind(vatkeep_gateway::Config {
        listen: config.client_listen,
        admin_socket: dir.admin_socket(),
        tls: shared.certificate.as_ref().map(Certificate::server_config).transpose()?,
        limits: config.memory().fit_port(config.clients),
    })?
    .with_public_address(config.client_url.as_deref())
    .with_relayed(relayed);
    shared.open_office(gateway.port())?;
    // A command that found no admin socket has asked for no reload.
    shared.reload()?;
    shared.reload_after_edits();

    let port = gateway.port();
    let home = Home::new(
        runtime,
        shared.annexes.clone(),
        port.clone(),
        gateway.serve(Arc::new(backend::Backend(shared.clone()))),
    );
    let event_loop = EventLoop::new(shared.clone(), home, port, disk)?;
    tracing::info!(
        "kernel {} has peers on {} and clients on {}",
        config.name,
        config.peer_listen,
        config.client_url()
    );
    Ok(event_loop)
}

fn start_side_tasks(shared: &Arc<Shared>, hangups: Signal) -> Result<()> {
    let _side = shared.side.enter();
    shared.side.spawn_blocking(crate::meter::calibrate);
    let (terminations, interrupts) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    for (mut signals, reloads) in [(terminations, false), (interrupts, false), (hangups, true)] {
        let shared = shared.clone();
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                if reloads {
                    let shared = shared.clone();
                    // A failure has raised an alarm.
                    tokio::task::spawn_blocking(move || drop(shared.reload()));
                } else {
                    shared.mailbox.send(Input::Stop);
                }
            }
        });
    }
    tokio::spawn(shared.clone().watch_certificate());
    let address = shared.config.peer_listen;
    let listener = listen(address).with_context(|| format!("cannot listen for peers on {address}"))?;
    tokio::spawn(crate::offers::offer_forever(shared.clone()));
    tokio::spawn(crate::offers::probe_forever(shared.clone()));
    tokio::spawn(shared.clone().spread_forever());
    let (admitting, taking) = (shared.clone(), shared.clone());
    let admit = move |socket| {
        let shared = admitting.clone();
        async move { Some((shared.admit_peer(&socket).await?, socket)) }
    };
    tokio::spawn(accept_forever(listener, admit, move |connection| taking.take_peer(connection)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_directory_stays_locked_for_as_long_as_the_process_may_hold_a_port() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = Dir::new(scratch.path());
        let disk = Arc::new(RealDisk::open(dir.store_path()).unwrap());

        let error = run_on(&dir, disk).unwrap_err();

        assert!(format!("{error:#}").contains("holds no kernel"), "{error:#}");
        assert!(dir.lock().is_err(), "`stop` would have returned");
    }
}
