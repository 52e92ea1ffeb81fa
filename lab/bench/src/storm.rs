//! A hub with hundreds of peers and tens of thousands of references with each, half exported by each side.
//!
//! In turn: all the peers reconnect at once; they do so again and are cut half-way; the hub is audited; some
//! tables are damaged and repaired; the hub is killed; and every peer comes back as a new incarnation.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use vatkeep_abi::Code;
use vatkeep_client::Ref;
use vatkeep_faulty::Faults;
use vatkeep_kernel::Limits;
use vatkeep_kernel::admin::PeerInfo;
use vatkeep_proxy::Fault;

use crate::apart::Apart;
use crate::bystanders::{self, Bystanders};
use crate::flow::Flow;
use crate::plant;
use crate::report::Report;
use crate::rig::{self, Object, Plan, Rig, end, ends};
use crate::waits::{pieces, s_since, seconds, together, until};

const HUB: usize = 0;
const SHELF_ITEMS: u64 = 1000;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    /// References between the hub and each peer.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(2..))]
    references: u64,
    /// How many tables get a planted difference.
    #[arg(long, default_value_t = 30)]
    planted: usize,
    /// Leave the peers on the hub's disk and cores during the repairs, while they all keep calling it.
    #[arg(long)]
    crowded: bool,
    /// How long to watch the idle hub's CPU.
    #[arg(long, default_value = "10", value_parser = seconds)]
    idle_s: Duration,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

/// A keeper, and the keeper on the other side of the link whose items it holds.
#[derive(Clone)]
struct Side {
    keeper: Object,
    other: Ref,
}

#[derive(Clone)]
struct Spoke {
    /// The hub's side, then the peer's.
    sides: [Side; 2],
    /// From the peer to the hub.
    flow: Flow,
}

struct Storm {
    rig: Arc<Rig>,
    roots: Vec<Object>,
    peers: Range<usize>,
    spokes: Vec<Spoke>,
    /// What each side holds.
    items: u64,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let start = Instant::now();
    let storm = Storm::build(args, rig).await?;
    let rig = &storm.rig;
    report.figure("setup_s", s_since(start));

    // Every new import is looked at once for cycles. The peers' looks cost the hub too, and soon end. Its own are
    // paced, and may still be going on.
    let start = Instant::now();
    for peer in storm.peers.clone() {
        until("each peer has looked for cycles", async || Ok(rig.status(peer).await?.rows.suspects == 0))
            .await?;
    }
    report.figure("first_look_s", s_since(start));
    report.count("hub_suspects", rig.status(HUB).await?.rows.suspects);
    let cpu_before = rig.cpu_s(0..1);
    sleep(args.idle_s).await;
    report.at_most("idle_cpu_pct", (rig.cpu_s(0..1) - cpu_before) * 100.0 / args.idle_s.as_secs_f64(), 1.0);
    let mut bystanders = Bystanders::start(&args.bystanders, rig).await?;

    let (start, resume_s) = storm.reconnect(false).await?;
    report.at_most("resume_s", resume_s, 2.0);
    storm.reconciled().await?;
    report.at_most("reconcile_s", s_since(start), if rig.network.copies() == 1 { 5.0 } else { 10.0 });
    bystanders.watched("reconnect", start);

    let (start, _) = storm.reconnect(true).await?;
    storm.reconciled().await?;
    report.figure("interrupted_reconcile_s", s_since(start));
    bystanders.watched("interrupted", start);

    let start = Instant::now();
    report.count("entries_compared", storm.audit().await?);
    report.at_most("audit_s", s_since(start), 30.0);
    bystanders.watched("audit", start);
    ensure!(storm.differences(0..storm.peers.end).await? == 0, "healthy tables were said to differ");

    if args.planted > 0 && rig.network.copies() == 1 {
        let (start, calls, apart) = storm.repair(args.planted.min(storm.peers.len()), args.crowded).await?;
        report.figure("repair_s", s_since(start));
        report.figure("repair_calls_per_s", calls as f64 / s_since(start));
        bystanders.watched("repair", start);
        if let Some(apart) = apart {
            apart.end().await?;
        }
        storm.audit().await?;
    }

    bystanders.gap().await;
    rig.kill(HUB);
    report.at_most("restart_s", rig.restart(&storm.roots[HUB]).await?, 2.0);
    bystanders.gap().await;
    storm.check_references().await?;

    // The sweep starts every peer afresh.
    let peers_elections = rig.elections(storm.peers.clone()).await?;
    let start = storm.sweep().await?;
    report.at_most("sweep_s", s_since(start), 45.0);
    bystanders.watched("sweep", start);

    bystanders.finish(report).await?;
    if rig.network.copies() > 1 {
        // The hub's restart needed one.
        let elections = peers_elections + rig.elections(0..rig.network.kernels()).await? - 1;
        report.at_most("needless_elections", elections as f64, 0.0);
    }
    report.at_most("max_rss_mib", rig.peak_rss_mib(0..1), 512.0);
    report.figure("peer_max_rss_mib", rig.peak_rss_mib(storm.peers.clone()));
    rig.check_tables().await
}

impl Storm {
    async fn build(args: &Args, rig: &rig::Args) -> Result<Self> {
        let peers = 1..1 + usize::from(args.peers);
        let plan = Plan::new(rig, peers.end + bystanders::KERNELS, Limits::default())?;
        for slot in plan.network.slots().into_iter().filter(|slot| peers.contains(&slot.kernel)) {
            plan.network.set_args(slot, Faults::default().args());
        }
        let rig = plan.proxy(HUB, peers.clone())?.start().await?;
        let (roots, items) = (rig.roots(0..peers.end).await?, args.references / 2);
        let spoke = |peer: usize| {
            let (rig, hub, peer) = (rig.clone(), roots[HUB].clone(), roots[peer].clone());
            async move {
                let (near, far) = (hub.make("keeper", ()).await?, peer.make("keeper", ()).await?);
                let others = [rig.introduce(&far, HUB).await?, rig.introduce(&near, peer.kernel).await?];
                let sides = [Side { keeper: near, other: others[0] }, Side { keeper: far, other: others[1] }];
                for Side { keeper, other } in &sides {
                    for (shelf, (_, count)) in pieces(items, SHELF_ITEMS).enumerate() {
                        let stocked: u64 = keeper.call("stock", (other, shelf, count)).await?;
                        ensure!(stocked == count, "asked for {count} references, and got {stocked}");
                    }
                }
                Ok(Spoke { sides, flow: Flow::new(&rig, &peer, &hub, 128).await? })
            }
        };
        let spokes = together(8, peers.clone().map(spoke)).await?;
        rig.quiet(0..peers.end).await?;
        Ok(Self { rig, roots, peers, spokes, items })
    }

    fn take_down(&self) -> Fault {
        self.rig.proxy.refuse(end(HUB), ends(self.peers.clone()))
    }

    /// The hub's view of the peers that are under test.
    async fn hub_peers(&self) -> Result<Vec<PeerInfo>> {
        let wanted: HashSet<_> = self.peers.clone().map(|peer| self.rig.network.id(peer)).collect();
        let mut peers = self.rig.admin(HUB).await?.peers().await?;
        peers.retain(|peer| wanted.contains(&peer.id));
        Ok(peers)
    }

    /// Gives every peer a call for the hub while the links are down, and heals them all at once. Returns when that
    /// was, and the seconds until the last answer.
    async fn reconnect(&self, interrupt: bool) -> Result<(Instant, f64)> {
        let down = self.take_down();
        let answered = Arc::new(AtomicUsize::new(0));
        let ask = |Spoke { flow, .. }: Spoke| {
            let answered = answered.clone();
            async move { flow.ask().await.map(|()| answered.fetch_add(1, Relaxed)) }
        };
        let asks: Vec<_> = self.spokes.iter().cloned().map(ask).collect();
        let asking = tokio::spawn(together(asks.len(), asks));
        until("the hub has lost every peer", async || {
            Ok(!self.hub_peers().await?.iter().any(|p| p.connected))
        })
        .await?;
        // Long enough for redialling to reach its slowest.
        sleep(Duration::from_secs(2)).await;

        let start = Instant::now();
        drop(down);
        if interrupt {
            until("half are back", async || Ok(2 * answered.load(Relaxed) >= self.spokes.len())).await?;
            self.rig.proxy.reset(end(HUB), ends(self.peers.clone()));
            // A peer that is owed nothing would dial again only slowly.
            self.call_from_all().await?;
        }
        asking.await??;
        Ok((start, s_since(start)))
    }

    /// One call from each peer, all at once.
    async fn call_from_all(&self) -> Result<()> {
        let asks = self.spokes.iter().cloned().map(|spoke| async move { spoke.flow.ask().await });
        together(self.spokes.len(), asks).await.map(drop)
    }

    /// Waits until both sides of every link have confirmed their exports.
    async fn reconciled(&self) -> Result<()> {
        let all = |peers: Vec<PeerInfo>| !peers.is_empty() && peers.iter().all(|peer| peer.reconciled);
        until("the hub has confirmed every table", async || Ok(all(self.hub_peers().await?))).await?;
        for peer in self.peers.clone() {
            let admin = self.rig.admin(peer).await?;
            until("each peer has confirmed its table", async || Ok(all(admin.peers().await?))).await?;
        }
        Ok(())
    }

    /// Returns how many entries were compared.
    async fn audit(&self) -> Result<u64> {
        let audit = self.rig.admin(HUB).await?.audit(None, false).await?;
        ensure!(audit.difference_count == 0, "the audit found differences: {:?}", audit.differences);
        let entries = 2 * self.items * self.peers.len() as u64;
        ensure!(
            audit.entries_compared >= entries,
            "the audit compared {} of {entries}",
            audit.entries_compared
        );
        Ok(audit.entries_compared)
    }

    async fn differences(&self, kernels: Range<usize>) -> Result<u64> {
        let mut differences = 0;
        for kernel in kernels {
            differences += self.rig.status(kernel).await?.counters.table_differences;
        }
        Ok(differences)
    }

    /// Damages the stores of some peers, and has every peer keep calling. Returns, once each difference is repaired,
    /// when the links came back, how many calls were made, and the arrangement to end.
    async fn repair(&self, tables: usize, crowded: bool) -> Result<(Instant, usize, Option<Apart<'_>>)> {
        let (down, damaged) = (self.take_down(), 1..1 + tables);
        for peer in damaged.clone() {
            self.rig.network.stop(peer).await?;
            plant::difference(&self.rig.network, peer, HUB)?;
            self.rig.restart(&self.roots[peer]).await?;
        }
        let apart = if crowded { None } else { Some(Apart::begin(&self.rig, self.peers.clone()).await?) };
        let (start, mut calls) = (Instant::now(), 0);
        drop(down);
        until("every planted difference is found and repaired", async || {
            self.call_from_all().await?;
            calls += self.spokes.len();
            let hub = self.hub_peers().await?;
            for peer in damaged.clone() {
                let id = self.rig.network.id(peer);
                let theirs = self.rig.admin(peer).await?.peers().await?;
                let agree = |ours: &PeerInfo| ours.id == id && ours.import_digest == theirs[0].export_digest;
                if !hub.iter().any(agree) || self.differences(peer..peer + 1).await? == 0 {
                    return Ok(false);
                }
            }
            Ok(true)
        })
        .await?;
        Ok((start, calls, apart))
    }

    /// Every call so far ran once, and the first and last shelves of every side still lead home.
    async fn check_references(&self) -> Result<()> {
        let shelves: Vec<_> = pieces(self.items, SHELF_ITEMS).map(|(_, count)| count).enumerate().collect();
        let shelves = [shelves[0], shelves[shelves.len() - 1]];
        let check = |spoke: Spoke| async move {
            for Side { keeper, other } in &spoke.sides {
                for (shelf, count) in shelves {
                    let known: u64 = keeper.call("inspect", (other, shelf)).await?;
                    ensure!(known == count, "only {known} of {count} references are good");
                }
            }
            spoke.flow.check().await
        };
        together(8, self.spokes.iter().cloned().map(check)).await.map(drop)
    }

    /// Leaves a promise open at every peer, and brings each back with an empty disk. Returns, once the promises
    /// are rejected and the hub's tables are swept, when the links came back.
    async fn sweep(&self) -> Result<Instant> {
        let wait = |spoke: &Spoke| {
            let Side { keeper, other } = spoke.sides[0].clone();
            async move {
                let code: Option<Code> = keeper.call("wait_on", (other,)).await?;
                ensure!(
                    code == Some(Code::PeerRestarted { state_lost: true }),
                    "a promise ended as {code:?}"
                );
                Ok(())
            }
        };
        let waits: Vec<_> = self.spokes.iter().map(wait).collect();
        let waiting = tokio::spawn(together(waits.len(), waits));
        for spoke in &self.spokes {
            until("each promise is open", async || spoke.sides[1].keeper.ask("has_parked", ()).await).await?;
        }
        let rows = self.rig.status(HUB).await?.rows;
        let kept = rows.imports + rows.exports - 2 * self.items * self.peers.len() as u64;

        let down = self.take_down();
        // Otherwise a peer's other copies would hold an election while the first was being wiped.
        self.peers.clone().for_each(|peer| self.rig.kill(peer));
        for slot in self.peers.clone().flat_map(|peer| self.rig.slots(peer)) {
            self.rig.network.wipe(slot)?;
            self.rig.network.new_incarnation(slot)?;
        }
        self.rig.network.start_all().await?;
        let start = Instant::now();
        drop(down);

        waiting.await??;
        until("the hub has swept its tables", async || {
            let status = self.rig.status(HUB).await?;
            let cut_off = self.hub_peers().await?.iter().all(|peer| peer.imports + peer.exports == 0);
            Ok(cut_off && status.jobs.is_empty() && status.rows.imports + status.rows.exports <= kept)
        })
        .await?;
        Ok(start)
    }
}
