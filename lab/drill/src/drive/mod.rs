//! Runs one machine's share of a workload: setup, load with its faults, drain and audit.
//!
//! One box is the case of one machine. The driver only acts and records; it judges nothing. A phase that overruns
//! its time is given as long again, so that a slow run is still judged, and is then abandoned. After a drain that was
//! abandoned, the clients are stopped and the books come to rest before anything is read.

mod audit;
mod board;
mod client;
mod clock;
mod faults;
mod files;
mod load;
mod machines;
mod members;
mod moves;
mod recovery;
mod rest;
mod restarts;
mod scheme;
mod setup;
mod site;

use std::{
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
pub use machines::Machines;
pub use setup::ledger_name;
use site::Site;
use tokio::runtime::Builder;
use vatkeep_local::Network;
use vatkeep_rig::Programs;

use crate::{
    history::{self, Event, Phase, Recording, Start},
    workload::Workload,
};

/// The least extra time that a phase gets before it is abandoned.
const LEAST_GRACE_S: f64 = 20.0;

#[derive(Clone, Default)]
pub struct Options {
    pub programs: Programs,
    pub upgrade: bool,
    /// Limits that the command line has asked to leave unmeasured.
    pub waived: Vec<&'static str>,
    /// End the load early once the kernels have fallen some seconds behind.
    pub stop_when_behind: bool,
    pub keep: Option<PathBuf>,
    pub direct: bool,
    pub machines: Machines,
}

pub struct Discard;

impl Extend<Event> for Discard {
    fn extend<I: IntoIterator<Item = Event>>(&mut self, _: I) {}
}

struct WireBytes(Option<u64>);

impl Extend<Event> for WireBytes {
    fn extend<I: IntoIterator<Item = Event>>(&mut self, events: I) {
        for event in events {
            if let Event::Wire { bytes, .. } = event {
                self.0 = Some(bytes);
            }
        }
    }
}

/// Gives every event to `sink`, and writes it to the history if that is to be kept.
pub fn run<T: Extend<Event> + Send + 'static>(
    workload: &Workload,
    options: &Options,
    sink: T,
    watch: impl AsyncFnMut(Phase, &Network) -> Result<()>,
) -> Result<T> {
    let machine = options.machines.this(workload)?;
    let mut earlier = load::Earlier::default();
    let mut file = None;
    if let Some(keep) = &options.keep {
        std::fs::create_dir_all(keep)?;
        let part = |part| keep.join(history::file_name(machine.place, part));
        let parts = (0..).take_while(|number| part(*number).exists()).count();
        ensure!(parts == 0 || machine.spread.is_some(), "{} already holds a run", keep.display());
        (0..parts).try_for_each(|number| history::read(&part(number), &mut earlier))?;
        ensure!(earlier.run.is_none_or(|run| run == machine.run), "{} holds another run", keep.display());
        file = Some(part(parts));
    }
    let recording = Recording::start(file.as_deref(), sink)?;
    recording.recorder().record(Event::Start(Start {
        version: history::VERSION,
        workload: workload.text.clone(),
        seed: workload.seed,
        copies: workload.copies,
        machine: machine.place,
        machines: machine.placement.machines,
        alone: machine.placement.alone,
        hold_swaps: options.programs.hold_swaps,
        directory: recovery::directory_kernel(workload, &options.programs)?,
        hubs: workload.scheme.as_ref().map(|_| workload.roles.hubs.len()),
        run: machine.run,
    }));
    for limit in &options.waived {
        recording.recorder().record(Event::Waived { limit: (*limit).into() });
    }
    vatkeep_rig::run_ahead();
    let threads = (std::thread::available_parallelism()?.get() / 2).clamp(1, 4);
    let runtime =
        |name| Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build();
    let (runtime, overdue) = (runtime("clients")?, runtime("overdue")?);
    let result = runtime.block_on(async {
        let began = Instant::now();
        let site =
            Site::build(workload, options, machine, recording.recorder(), threads, overdue.handle().clone())
                .await?;
        tokio::select! {
            result = phases(&site, began, earlier, options.stop_when_behind, watch) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    });
    // This drops the tasks that still hold the site, and with it the kernels.
    drop((overdue, runtime));
    let sink = recording.finish();
    result.and(sink)
}

/// What kernels send to their peers in the same run without faults.
pub fn twin_wire_bytes(workload: &Workload, options: &Options) -> Result<u64> {
    eprintln!("Running again without faults, for max_wire_ratio.");
    let options = Options { programs: options.programs.clone(), ..Options::default() };
    run(&workload.without_faults(), &options, WireBytes(None), async |_, _| Ok(()))?
        .0
        .ok_or(anyhow::anyhow!("the twin run never drained"))
}

/// Adds an event to a finished run on one box.
pub fn append<T: Extend<Event> + Send + 'static>(options: &Options, sink: T, event: Event) -> Result<T> {
    let file = options.keep.as_ref().map(|keep| keep.join(history::file_name(0, 0)));
    let recording = Recording::start(file.as_deref(), sink)?;
    recording.recorder().record(event);
    recording.finish()
}

fn patience(limit_s: f64) -> Duration {
    Duration::from_secs_f64(limit_s + limit_s.max(LEAST_GRACE_S))
}

async fn phases(
    site: &Arc<Site>,
    began: Instant,
    earlier: load::Earlier,
    stop_when_behind: bool,
    mut watch: impl AsyncFnMut(Phase, &Network) -> Result<()>,
) -> Result<()> {
    let time = site.workload.time;
    let resumed = site.resumed;
    tokio::spawn(faults::watch_processes(site.clone()));
    let ready = tokio::time::timeout(patience(time.setup_s), setup::run(site)).await;
    ready.unwrap_or_else(|_| bail!("setup took over {:?}", patience(time.setup_s)))?;
    if resumed {
        let kernels = site.network.slots().iter().map(|slot| slot.kernel).collect();
        let t = site.clock.now();
        site.record(Event::Resumed {
            machine: site.machine.place,
            t,
            since: earlier.last_sign.unwrap_or(t),
            kernels,
        });
    } else {
        end_phase(site, Phase::Setup, began.elapsed().as_secs_f64(), true);
    }
    watch(Phase::Setup, &site.network).await?;

    let terms = moves::terms(site).await;
    site.clock.begin();
    if !resumed {
        site.clock.until_s(0.0).await;
    }
    let before = site.usage();
    let (faults, mut load) = (faults::start(site), load::start(site, earlier, stop_when_behind));
    let load_s = load.until_over(site).await;
    let mut drain = pin!(audit::drain(site, faults, load));
    let drained = tokio::time::timeout(patience(time.drain_s), &mut drain).await.is_ok();
    end_phase(site, Phase::Drain, site.clock.now_s() - load_s, drained);
    site.record_usage(&before);
    moves::record(site, &terms).await;
    watch(Phase::Drain, &site.network).await?;
    let marks = if drained { None } else { rest::reach(site, drain, patience(time.audit_s)).await };

    let began = Instant::now();
    let audited = audit::run(site, marks, patience(time.audit_s)).await;
    end_phase(site, Phase::Audit, began.elapsed().as_secs_f64(), audited);
    site.record(Event::End { machine: site.machine.place });
    site.board.leave(patience(time.audit_s)).await;
    watch(Phase::Audit, &site.network).await
}

fn end_phase(site: &Site, phase: Phase, took_s: f64, finished: bool) {
    eprintln!("{phase:?} {} after {took_s:.1} s.", if finished { "ended" } else { "was abandoned" });
    site.record(Event::Phase { phase, took_s, finished });
}
