//! Asks every kernel for its state at a steady pace, and keeps a bounded history.
//!
//! A kernel that does not answer is shown as down, never with its last figures, and leaves a gap in its history.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{MissedTickBehavior, interval, timeout},
};
use vatkeep_client::{
    Admin, Error,
    node::{CopiesInfo, CopyRole, LinkInfo},
};
use vatkeep_kernel::{
    Want,
    admin::{Paging, PeerInfo, PromiseInfo, Status, Waits},
};
use vatkeep_wire::KernelId;

use crate::Source;

const PERIOD: Duration = Duration::from_secs(2);
/// Half an hour.
const HISTORY_POINTS: usize = 900;
/// Each takes up to 18 sockets, and the usual limit is 1,024 open files.
const ASKED_AT_ONCE: usize = 48;
pub(crate) const OLDEST_PROMISES: usize = 10;
/// The kernel remembers the settled promises that it has passed, so the next search gets further.
const PROMISE_SEARCH: Duration = Duration::from_millis(500);

pub(crate) struct Network {
    pub kernels: Vec<Kernel>,
    /// Milliseconds since the Unix epoch, one for each point of every history.
    pub times: VecDeque<u64>,
    pub names: HashMap<KernelId, String>,
    /// Of the calls at all kernels together.
    pub p99_history: VecDeque<Option<u64>>,
}

pub(crate) struct Kernel {
    pub source: Source,
    pub sample: Result<Sample, String>,
    /// As its leader sees them, or else any copy that answers.
    pub copies: Option<CopiesInfo>,
    pub outbox_history: VecDeque<Option<u64>>,
    /// The p99 wait of the calls that ended between two samples, if any did.
    pub p99_history: VecDeque<Option<u64>>,
}

pub(crate) struct Sample {
    pub status: Status,
    pub alarms: Vec<String>,
    /// Why new calls are not run.
    pub hindrance: Option<String>,
    pub peers: Vec<PeerInfo>,
    /// Empty unless it was needed: the listing has a row for every member of the network.
    pub links: Vec<LinkInfo>,
    pub promises: Vec<PromiseInfo>,
    /// Of all calls since it booted, long polls aside.
    waits: Waits,
}

/// An idle link is closed, so only one that has work to carry is a problem.
pub(crate) fn is_cut(peer: &PeerInfo) -> bool {
    !peer.connected && !peer.retired && peer.want == Want::Owed
}

impl Network {
    pub fn new(sources: Vec<Source>) -> Self {
        let kernel = |source| Kernel {
            source,
            sample: Err("not asked yet".into()),
            copies: None,
            outbox_history: VecDeque::new(),
            p99_history: VecDeque::new(),
        };
        Self {
            kernels: sources.into_iter().map(kernel).collect(),
            times: VecDeque::new(),
            names: HashMap::new(),
            p99_history: VecDeque::new(),
        }
    }

    fn record(&mut self, samples: Vec<(usize, Heard)>) {
        let mut all_waits = Waits::default();
        for (index, Heard { sample, copies }) in samples {
            let kernel = &mut self.kernels[index];
            push(&mut kernel.outbox_history, sample.as_ref().ok().map(|sample| sample.status.outbox_entries));
            let waits = match (&sample, &kernel.sample) {
                (Ok(new), Ok(old)) => new.waits.since(&old.waits),
                _ => Waits::default(),
            };
            push(&mut kernel.p99_history, waits.p99_us());
            all_waits += &waits;
            (kernel.sample, kernel.copies) = (sample, copies);
            if let Ok(sample) = &mut kernel.sample {
                self.names.extend(sample.links.iter().map(|link| (link.id, link.name.clone())));
                self.names.insert(sample.status.id, kernel.source.name.clone());
                sample.links.retain(|link| link.last_error.is_some() || link.given_up);
                sample.links.shrink_to_fit();
            }
        }
        push(&mut self.p99_history, all_waits.p99_us());
        push(&mut self.times, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    }
}

fn push<T>(history: &mut VecDeque<T>, point: T) {
    if history.len() == HISTORY_POINTS {
        history.pop_front();
    }
    history.push_back(point);
}

pub(crate) async fn keep_sampling(network: &Mutex<Network>, long_polls: &Arc<[String]>) {
    let turns = Arc::new(Semaphore::new(ASKED_AT_ONCE));
    let mut ticks = interval(PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let mut asking = JoinSet::new();
        {
            let network = network.lock().expect("not poisoned");
            for (index, kernel) in network.kernels.iter().enumerate() {
                let unnamed = |peer: &PeerInfo| !peer.retired && !network.names.contains_key(&peer.id);
                let needs_names = network.times.is_empty() && index == 0
                    || kernel.sample.as_ref().is_ok_and(|sample| sample.peers.iter().any(unnamed));
                let (source, turns, long_polls) = (kernel.source.clone(), turns.clone(), long_polls.clone());
                asking.spawn(async move {
                    let _turn = turns.acquire().await;
                    (index, ask_copies(source, needs_names, long_polls).await)
                });
            }
        }
        let samples = asking.join_all().await;
        network.lock().expect("not poisoned").record(samples);
    }
}

/// What a kernel's copies have said.
struct Heard {
    sample: Result<Sample, String>,
    copies: Option<CopiesInfo>,
}

async fn in_time<T>(asking: impl Future<Output = Result<T, Error>>) -> Result<T, String> {
    let answer = timeout(PERIOD, asking).await;
    answer
        .map_err(|_| format!("it did not answer within {} s", PERIOD.as_secs()))?
        .map_err(|error| error.message)
}

async fn ask_copies(source: Source, needs_names: bool, long_polls: Arc<[String]>) -> Heard {
    let mut asking: JoinSet<_> = source
        .copies
        .into_iter()
        .map(async |admin| in_time(admin.info()).await.map(|info| (admin, info.copies)))
        .collect();
    let mut best = Err(String::from("no copy of it is watched"));
    let rank = |copies: &Option<CopiesInfo>| {
        copies.as_ref().map_or((true, true), |it| (it.role == CopyRole::Leader, it.leader.is_some()))
    };
    while let Some(Ok(answer)) = asking.join_next().await {
        if answer.as_ref().ok().map(|it| rank(&it.1)) >= best.as_ref().ok().map(|(_, copies)| rank(copies)) {
            best = answer;
        }
        if best.as_ref().is_ok_and(|(_, copies)| rank(copies).0) {
            break;
        }
    }
    match best {
        Err(why) => Heard { sample: Err(why), copies: None },
        Ok((admin, copies))
            if !rank(&copies).0
                && let Ok(leader) = in_time(admin.leaders_info()).await =>
        {
            let mut sample = in_time(ask(admin.following_the_lead(true), needs_names, long_polls)).await;
            if let Ok(Sample { alarms, .. }) = &mut sample {
                alarms.retain(|alarm| !leader.alarms.contains(alarm));
                alarms.extend(leader.alarms);
            }
            Heard { sample, copies: leader.copies }
        }
        Ok((admin, copies)) => Heard { sample: in_time(ask(admin, needs_names, long_polls)).await, copies },
    }
}

async fn ask(admin: Admin, needs_names: bool, long_polls: Arc<[String]>) -> Result<Sample, Error> {
    let began = Instant::now();
    // Each answer waits for a sync or two, so they are asked for together.
    let first_page = admin.promises(Paging { from: 0, limit: OLDEST_PROMISES as u32 });
    let (status, peers, info, first_page, histograms, hindrance) = tokio::join!(
        admin.status(),
        admin.peers(),
        admin.info(),
        first_page,
        admin.waits(),
        admin.hindrance()
    );
    let (status, peers, alarms, first_page) = (status?, peers?, info?.alarms, first_page?);
    let links = if needs_names || peers.iter().any(is_cut) { admin.links().await? } else { Vec::new() };
    let (mut promises, mut next) = (first_page.rows, first_page.next);
    let wanted = OLDEST_PROMISES.min(status.rows.open_promises as usize);
    while let Some(from) = next.filter(|_| promises.len() < wanted && began.elapsed() < PROMISE_SEARCH) {
        let page = admin.promises(Paging { from, limit: (OLDEST_PROMISES - promises.len()) as u32 }).await?;
        promises.extend(page.rows);
        next = page.next;
    }
    let mut waits = Waits::default();
    // A kernel that has yet to be upgraded keeps none.
    let histograms = histograms.unwrap_or_default();
    histograms.iter().filter(|it| !long_polls.contains(&it.method)).for_each(|it| waits += &it.waits);
    Ok(Sample { status, alarms, hindrance: hindrance.unwrap_or_default(), peers, links, promises, waits })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_question_of_a_sample_waits_for_the_answer_to_another() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("admin.sock");
        let silent = tokio::net::UnixListener::bind(&socket).unwrap();
        tokio::spawn(ask(Admin::new(socket), false, Arc::default()));
        let mut questions = Vec::new();
        while questions.len() < 6 {
            questions.push(timeout(10 * PERIOD, silent.accept()).await.expect("it is waiting for an answer"));
        }
    }
}
