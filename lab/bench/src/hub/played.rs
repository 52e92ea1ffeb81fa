//! One process plays every kernel of a workload but the first, over real links, since real members would need several
//! times the hub's cores. The hub runs the drill's vats, and gets the calls that the drill's members would send it.
//!
//! What does not touch the hub is left out: a member's clients, its syncs, and its legs at other kernels.

mod operations;
mod setup;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde_bytes::Bytes;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use vatkeep_client::{Client, Ref};
use vatkeep_drill::Timeline;
use vatkeep_drill::history::Phase;
use vatkeep_drill::plan::{Operation, Plan, seconds};
use vatkeep_drill::workload::Workload;
use vatkeep_local::Network;
use vatkeep_rig::examples::{Balance, Summary, for_each_row, read};
use vatkeep_wire::Export;

use super::member::{Member, Objects};
use super::{Climb, HUB};
use crate::rig;
use crate::waits::until;

/// The numbers of a played member's first ledger and escrow.
pub const FIRST_LEDGER: u64 = 1000;
pub const FIRST_ESCROW: u64 = 2000;
/// The load ends once an operation has waited this long, after as long again to warm up.
const BEHIND_S: f64 = 2.0;

pub trait Protocol: Objects + Default {
    fn books(&self) -> &Books;
    /// Connects one of the member's escrows to the hub's ledger at this place.
    fn connect(
        member: &Member<Self>,
        escrow: usize,
        place: usize,
        root: Export,
    ) -> impl Future<Output = Result<()>> + Send;
    /// Does an escrow's part, as far as the hub can see it.
    fn settle(member: &Member<Self>, leg: HubLeg<'_>) -> impl Future<Output = Result<Ended>> + Send;
}

/// The leg of a member's settlement that is at the hub.
pub struct HubLeg<'a> {
    pub op: &'a Operation,
    pub id: &'a str,
    pub place: usize,
    pub ledger: Export,
    pub memo: &'a Bytes,
    pub note: &'a Bytes,
}

#[derive(Clone, Copy, Debug)]
pub enum Ended {
    Committed(Instant),
    /// A ledger had no such account.
    Declined,
    /// The hub held its leg, and another was declined.
    Released,
    Refused,
    /// It was no settlement.
    Done,
}

/// A played member's ledgers.
#[derive(Default)]
pub struct Books {
    /// By ledger and account.
    changes: HashMap<(usize, u64), i64>,
    pub open_holds: u64,
}

impl Books {
    pub fn end(&mut self, (ledger, account, amount): (usize, u64, i64), commits: bool) {
        self.open_holds -= 1;
        *self.changes.entry((ledger, account)).or_default() += if commits { amount } else { 0 };
    }
}

struct Cast<P> {
    workload: Workload,
    network: Network,
    client: Client,
    /// By kernel. The hub's own is not used.
    members: Vec<Arc<Member<P>>>,
    escrows: Vec<Ref>,
    ledgers: Vec<HubLedger>,
    /// By kernel, the played ledgers that the hub's escrows have connected.
    banks: HashMap<usize, Vec<Ref>>,
    /// By kernel, ledger and account, what has been committed at the hub and at those ledgers.
    changes: HashMap<(usize, usize), Vec<AtomicI64>>,
    /// Payloads are cut from this.
    noise: Vec<u8>,
}

struct HubLedger {
    url: Ref,
    root: Export,
    station: Export,
    legs: AtomicU64,
}

pub fn run<P: Protocol>(
    workload: &Workload,
    rig: &rig::Args,
    mut watch: impl AsyncFnMut(Phase, &Network) -> Result<()>,
) -> Result<Climb> {
    vatkeep_rig::run_ahead();
    let threads = std::thread::available_parallelism()?.get().min(8);
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(async {
        let (failed, mut failures) = mpsc::unbounded_channel();
        let all = async {
            let cast = Arc::new(Cast::<P>::assemble(workload, rig, &failed).await?);
            watch(Phase::Setup, &cast.network).await?;
            let climb = cast.clone().load(failed.clone()).await?;
            cast.drain().await?;
            watch(Phase::Drain, &cast.network).await?;
            cast.check_books(rig.programs.hold_swaps).await?;
            cast.network.stop_all().await?;
            Ok(climb)
        };
        tokio::select! {
            biased;
            Some(error) = failures.recv() => Err(error),
            climb = all => climb,
        }
    })
}

type Failed = mpsc::UnboundedSender<anyhow::Error>;

impl<P: Protocol> Cast<P> {
    async fn load(self: Arc<Self>, failed: Failed) -> Result<Climb> {
        let (climb, runtime) = (Arc::new(Mutex::new(Climb::default())), Handle::current());
        let shared = climb.clone();
        // On a thread of its own, since the runtime's timers count whole milliseconds.
        let load_s = spawn_blocking(move || {
            let (start, mut recent) = (Instant::now(), std::collections::VecDeque::new());
            for op in Plan::new(&self.workload).filter(|op| op.kernels().any(|kernel| kernel == HUB)) {
                let (at_s, due) = (seconds(op.at), start + Duration::from_micros(op.at as u64));
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                recent.push_back(at_s);
                while recent.pop_front_if(|earlier_s| *earlier_s < at_s - BEHIND_S).is_some() {}
                let is_behind = Arc::strong_count(&shared) > recent.len().max(1000)
                    || due.elapsed().as_secs_f64() > BEHIND_S;
                if is_behind && at_s > 2.0 * BEHIND_S || failed.is_closed() {
                    return at_s;
                }
                let (cast, climb, failed) = (self.clone(), shared.clone(), failed.clone());
                runtime.spawn(async move {
                    let late = due.elapsed();
                    match cast.perform(&op).await {
                        Ok(ended) => climb.lock().note(&op, due, late, ended),
                        Err(error) => _ = failed.send(error.context(format!("{op:?}"))),
                    }
                });
            }
            self.workload.time.load_s
        })
        .await?;
        until("every operation has ended", async || Ok(Arc::strong_count(&climb) == 1)).await?;
        Ok(Climb { load_s, ..std::mem::take(&mut climb.lock()) })
    }

    /// Waits until nothing is in flight, and the hub's tables equal its members'.
    async fn drain(&self) -> Result<()> {
        until("the hub's tables agree with its members'", async || {
            let peers = self.network.ask_leader(HUB, |admin| async move { admin.peers().await }).await?;
            Ok(self.workload.peers[HUB].keys().all(|&kernel| {
                let (is_drained, ours) = self.members[kernel]
                    .crank(|pair, _| (pair.stream.is_drained(), [pair.export_digest, pair.import_digest]));
                let ours = ours.map(|digest| (digest.rows, format!("{:016x}", digest.sum)));
                let theirs = peers.iter().find(|peer| peer.id == self.network.id(kernel));
                let theirs = theirs.filter(|it| it.outbox_entries == 0 && is_drained);
                theirs.map(|it| {
                    [(it.imports, it.import_digest.clone()), (it.exports, it.export_digest.clone())]
                }) == Some(ours)
            }))
        })
        .await
    }

    async fn check_books(&self, has_receipts: bool) -> Result<()> {
        for (&(kernel, place), changes) in &self.changes {
            let mut found = Vec::new();
            let open_holds = if kernel == HUB {
                let ledger = &self.ledgers[place];
                let note = |row: Balance| {
                    ensure!((row.held, row.incoming) == (0, 0), "money is frozen in {row:?}");
                    found.push(row.balance - self.workload.opening_balance);
                    Ok(())
                };
                for_each_row(&self.client, ledger.url, "balances", ().into(), note).await?;
                let summary: Summary = read(&self.client, ledger.url, "summary", &()).await?;
                let legs = ledger.legs.load(Relaxed);
                ensure!(!has_receipts || summary.receipts == legs, "{legs} legs left {summary:?}");
                summary.open_holds
            } else {
                self.members[kernel].crank(|_, bank| {
                    let change = |account| bank.books().changes.get(&(place, account)).copied().unwrap_or(0);
                    found.extend((0..self.workload.accounts_per_ledger).map(change));
                    bank.books().open_holds
                })
            };
            let is_right = changes.iter().map(|change| change.load(Relaxed)).eq(found);
            ensure!(is_right, "ledger {place} of kernel {kernel} has other balances than were committed");
            ensure!(open_holds == 0, "ledger {place} of kernel {kernel} has {open_holds} holds left");
        }
        Ok(())
    }
}

impl Climb {
    fn note(&mut self, op: &Operation, due: Instant, late: Duration, ended: Ended) {
        let in_ms = |time: Duration| time.as_secs_f64() * 1e3;
        let (wait_ms, is_committed) = match ended {
            Ended::Committed(at) => (in_ms(at - due), true),
            Ended::Refused => (f64::INFINITY, false),
            _ => (in_ms(due.elapsed()), false),
        };
        self.timeline.add(op.at, wait_ms, is_committed);
        if op.origin == HUB {
            self.clients.add(op.at, wait_ms, is_committed);
        }
        self.lateness.get_or_insert_with(Timeline::default).add(op.at, in_ms(late), false);
    }
}
