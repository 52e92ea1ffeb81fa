//! The open-loop generator, and the other clients that run during load. An arrival waits for nothing but its time.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
    time::timeout,
};
use vatkeep_api::{Error, Json, Ref};
use vatkeep_client::Request;

use super::{client, scheme, site::Site};
use crate::{
    history::{Event, Notice},
    plan::{Micros, Plan, micros, seconds},
    workload::Kind,
};

/// How many operations that fell due while this machine was down are submitted at once.
const LATE_AT_ONCE: usize = 1024;
/// The kernels are behind once more operations are open than arrive in this long. A short stall is not enough.
const BEHIND_S: f64 = 3.0;
/// The start of load is slow whatever its rate.
const EARLIEST_STOP_S: f64 = 15.0;
/// Fewer open operations than this are no sign of falling behind, however low the rate.
const LEAST_BEHIND: usize = 1000;
const RETRY: Duration = Duration::from_millis(20);

/// What this machine's history says from before it was started again.
#[derive(Default)]
pub struct Earlier {
    pub run: Option<u64>,
    pub last_sign: Option<Micros>,
    ended: HashSet<u64>,
}

impl Extend<Event> for Earlier {
    fn extend<I: IntoIterator<Item = Event>>(&mut self, events: I) {
        for event in events {
            match event {
                Event::Start(start) => self.run = Some(start.run),
                Event::Request { t, .. } => self.last_sign = self.last_sign.max(Some(t)),
                Event::Reply { id, answer, .. } if answer.is_outcome() => drop(self.ended.insert(id)),
                Event::GaveUp { id, .. } => drop(self.ended.insert(id)),
                _ => {}
            }
        }
    }
}

/// Each task of the load holds a clone, and [`Load::ended`] returns when the last is dropped.
type Running = mpsc::Sender<()>;
type Finished = Arc<Mutex<Vec<Ended>>>;

/// An operation that has an outcome, as a look-up needs it.
#[derive(Clone, Copy)]
enum Ended {
    /// Its kernel, URL and ID.
    Call(usize, Ref, u64),
    Payment(scheme::client::Payment),
}

/// When the load was ended early, if it was.
type Stop = watch::Sender<Option<Micros>>;

pub struct Load {
    stop: Stop,
    running: mpsc::Receiver<()>,
    followers: JoinSet<()>,
}

impl Load {
    /// Returns the time of the last arrival, once that has come.
    pub async fn until_over(&mut self, site: &Site) -> f64 {
        let (load_s, mut stopped) = (site.workload.time.load_s, self.stop.subscribe());
        let _ = timeout(site.clock.time_until(micros(load_s)), stopped.wait_for(Option::is_some)).await;
        self.stop.borrow().map_or(load_s, seconds)
    }

    pub async fn ended(&mut self) {
        self.running.recv().await;
    }

    /// Followers end once their stations are closed.
    pub async fn heard_all(mut self) {
        while self.followers.join_next().await.is_some() {}
    }
}

pub fn start(site: &Arc<Site>, earlier: Earlier, stop_when_behind: bool) -> Load {
    let stop = Stop::new(None);
    let (running, receiver) = mpsc::channel(1);
    let (workload, finished) = (&site.workload, Finished::default());
    let mut followers = JoinSet::new();
    let noticed =
        workload.streams.iter().map(|stream| stream.get_ref()).filter(|stream| stream.uses(Kind::Notice));
    let targets: HashSet<usize> = noticed.flat_map(|stream| workload.members(&stream.targets)).collect();
    for kernel in targets.into_iter().filter(|kernel| site.is_home(*kernel)) {
        for ledger in 0..workload.ledgers() {
            followers.spawn(follow(site.clone(), kernel, ledger));
        }
    }
    for event in workload
        .events
        .iter()
        .map(|event| event.get_ref())
        .filter(|event| event.at_s + 1.0 > site.clock.now_s())
    {
        for kernel in workload.members(&event.target).into_iter().filter(|kernel| site.is_home(*kernel)) {
            for escrow in 0..workload.escrows() {
                tokio::spawn(let_go(
                    site.clone(),
                    kernel,
                    escrow,
                    event.at_s,
                    event.share_pct,
                    running.clone(),
                ));
            }
        }
    }
    for &hub in workload.roles.hubs.iter().filter(|hub| site.is_home(**hub)) {
        let (site, running) = (site.clone(), running.clone());
        tokio::spawn(async move { (scheme::close_windows(&site, hub).await, running) });
    }
    let (site, runtime) = (Arc::downgrade(site), Handle::current());
    std::thread::spawn({
        let (site, runtime, finished, running) =
            (site.clone(), runtime.clone(), finished.clone(), running.clone());
        let stop = stop.clone();
        move || ask_for_old(&site, &runtime, &finished, &running, &stop)
    });
    let load = Load { stop: stop.clone(), running: receiver, followers };
    std::thread::spawn(move || {
        generate(&site, &runtime, &earlier, &finished, &running, &stop, stop_when_behind)
    });
    load
}

/// On a thread of its own, since the runtime's timers count whole milliseconds. It stops if the site has gone.
fn generate(
    weak: &Weak<Site>,
    runtime: &Handle,
    earlier: &Earlier,
    finished: &Finished,
    running: &Running,
    stop: &Stop,
    stop_when_behind: bool,
) -> Option<()> {
    let (workload, began, was_down) =
        weak.upgrade().map(|site| (site.workload.clone(), site.clock.now(), site.resumed))?;
    let patience = Duration::from_secs_f64(workload.client.retry_after_ms / 1e3).mul_f64(0.9);
    // The times of the arrivals within `BEHIND_S`.
    let mut recent = stop_when_behind.then(VecDeque::new);
    let late_slots = Arc::new(Semaphore::new(LATE_AT_ONCE));
    for op in Plan::new(&workload).filter(|op| !earlier.ended.contains(&op.id)) {
        let Some(wait) =
            weak.upgrade().map(|site| site.is_home(op.origin).then(|| site.clock.time_until(op.at)))?
        else {
            continue;
        };
        if !wait.is_zero() {
            std::thread::sleep(wait);
        }
        // Catching up with the plan takes a moment too.
        let late = (was_down && op.at < began + micros(1.0)).then(|| late_slots.clone());
        let (site, finished, running) = (weak.upgrade()?, finished.clone(), running.clone());
        if let Some(recent) = &mut recent {
            recent.push_back(op.at);
            while recent.pop_front_if(|at| *at < op.at - micros(BEHIND_S)).is_some() {}
            if op.at > micros(EARLIEST_STOP_S) && running.strong_count() > recent.len().max(LEAST_BEHIND) {
                site.record(Event::Stopped { t: op.at });
                stop.send_replace(Some(op.at));
                break;
            }
        }
        let overdue = site.overdue.clone();
        let mut operation = Box::pin(async move {
            let _slot = match &late {
                Some(slots) => slots.acquire().await.ok(),
                None => None,
            };
            let (origin, id) = (op.origin, op.id);
            let note = |ended| finished.lock().push(ended);
            if op.kind.is_by_name() {
                scheme::client::submit(&site, op, late.is_some(), |paid| note(Ended::Payment(paid))).await;
            } else {
                client::submit(&site, op, late.is_some(), |target| note(Ended::Call(origin, target, id)))
                    .await;
            }
            drop(running);
        });
        runtime.spawn(async move {
            if timeout(patience, &mut operation).await.is_err() {
                overdue.spawn(operation);
            }
        });
    }
    Some(())
}

/// On a thread of its own, like [`generate`].
fn ask_for_old(
    weak: &Weak<Site>,
    runtime: &Handle,
    finished: &Finished,
    running: &Running,
    stop: &Stop,
) -> Option<()> {
    let site = weak.upgrade()?;
    let kernels = site.workload.kernels;
    let share = (0..kernels).filter(|kernel| site.is_home(*kernel)).count() as f64 / kernels as f64;
    let (rate, load_s) = (site.workload.client.old_status_per_s * share, site.workload.time.load_s);
    let mut rng = fastrand::Rng::with_seed(!site.workload.seed ^ site.machine.place as u64);
    let mut at_s = site.clock.now_s();
    drop(site);
    loop {
        at_s -= (1.0 - rng.f64()).ln() / rate;
        if rate == 0.0 || at_s >= load_s || stop.borrow().is_some() {
            return Some(());
        }
        let due = micros(at_s);
        let wait = weak.upgrade()?.clock.time_until(due);
        std::thread::sleep(wait);
        let chosen = rng.choice(finished.lock().iter()).copied();
        if let Some(ended) = chosen {
            let (site, running) = (weak.upgrade()?, running.clone());
            runtime.spawn(async move {
                let answer = match ended {
                    Ended::Call(kernel, target, id) => {
                        client::ask(&site, kernel, target, id, Some(due)).await
                    }
                    Ended::Payment(payment) => scheme::client::ask(&site, payment, Some(due)).await,
                };
                (answer, running)
            });
        }
    }
}

/// Watches a ledger program's notices, so that the history says when each became durable there.
async fn follow(site: Arc<Site>, kernel: usize, ledger: usize) {
    let (mut first, mut followed) = (0, None);
    loop {
        let station = site.directory(kernel).ledgers[ledger].helper;
        if followed.replace(station) != Some(station) {
            first = 0;
        }
        let request = Request::call(station, "follow", Json::of(&(first,)).expect("a number is JSON"), None);
        let reply = site.kernels[kernel].client.attempt(&request).await;
        match reply.and_then(|reply| reply.decode::<Option<Vec<Notice>>>()) {
            Ok(None) => return,
            Ok(Some(notices)) => {
                let ids: Vec<u64> = notices.iter().map(|notice| notice.0).collect();
                site.record(Event::Heard { t: site.clock.now(), kernel, ledger, first, ids });
                first += notices.len();
            }
            Err(_) => tokio::time::sleep(RETRY).await,
        }
    }
}

async fn let_go(site: Arc<Site>, kernel: usize, escrow: usize, at_s: f64, share_pct: f64, _running: Running) {
    site.clock.until_s(at_s).await;
    let origin = site.directory(kernel).escrows[escrow].helper;
    let mut after: Option<(u64, u64)> = None;
    loop {
        match site.kernels[kernel].client.call(origin, "let_go", &(after, share_pct)).await {
            Ok(Some(last)) => after = Some(last),
            Ok(None) | Err(Error { code: vatkeep_api::Code::UnknownUrl, .. }) => return,
            Err(error) => {
                return site.trouble(format_args!("kernel {kernel} could not drop references: {error}"));
            }
        }
    }
}
