//! A cut leaves millions of calls in outboxes, each awaited by a vat. Kernel 0 is killed once while they are full.
//! After the heal new calls keep coming, and the links are reset again and again as they drain.
//!
//! Kernel 0 sends to its peers, or with `--inbound` they send to it. The bytes that a call needs are measured
//! first, on a small backlog that drains with no cut.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::{sleep, sleep_until};
use vatkeep_kernel::Limits;
use vatkeep_proxy::{Ends, Fault};

use crate::bystanders::{self, Bystanders};
use crate::flow::{Flow, Tally};
use crate::report::{MIB, Report};
use crate::rig::{self, Object, Plan, Rig, end, ends};
use crate::waits::{pieces, s_since, together, until};

/// With `--inbound`, the first peer's backlog is this much smaller than the others'.
const SMALL_SHARE: u64 = 100;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Calls to make during the cut. Those past the outbox's limits must be refused.
    #[arg(long, default_value_t = 6_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    calls: u64,
    /// The payload of each.
    #[arg(long, default_value_t = 128)]
    bytes: u32,
    /// Peers that are cut off, and that share the calls.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    /// The peers send to one kernel, and the first of them has a small backlog.
    #[arg(long)]
    inbound: bool,
    /// Calls a second during the cut. Without it, as fast as the sender takes them.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    fill_per_s: Option<u64>,
    /// New calls a second after the heal.
    #[arg(long, default_value_t = 5000)]
    new_per_s: u64,
    /// Resets of the links during the drain.
    #[arg(long, default_value_t = 10)]
    cuts: u64,
    /// Lowers the outboxes' limits from their defaults, to reach them in a short run.
    #[arg(long)]
    outbox_entries: Option<u64>,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

struct Backlog<'a> {
    args: &'a Args,
    rig: Arc<Rig>,
    roots: Vec<Object>,
    peers: Range<usize>,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let peers = 1..1 + usize::from(args.peers);
    let mut limits = Limits::default();
    if let Some(entries) = args.outbox_entries {
        (limits.peer_outbox_entries, limits.kernel_outbox_entries) = (entries, entries);
    }
    let plan = Plan::new(rig, peers.end + bystanders::KERNELS, limits)?;
    let rig = plan.proxy(0, peers.clone())?.start().await?;
    let backlog =
        Backlog { args, roots: rig.roots(0..peers.end).await?, rig: rig.clone(), peers: peers.clone() };
    let senders = if args.inbound { peers.clone() } else { 0..1 };

    let needed_bytes = backlog.sample(args.calls.div_ceil(30)).await?;
    report.figure("wire_bytes_per_call", needed_bytes);
    let (flows, new) = (backlog.flows().await?, backlog.flow(1).await?);
    let mut bystanders = Bystanders::start(&args.bystanders, &rig).await?;

    let (cut, start, bytes_at_cut) = (backlog.cut(), Instant::now(), backlog.wire_bytes());
    let disk_mib = || senders.clone().map(|kernel| rig.disk_mib(kernel..kernel + 1)).sum::<Result<f64>>();
    let disk_before_mib = disk_mib()?;
    backlog.fill(&flows, args.calls, args.fill_per_s).await?;
    report.figure("fill_s", s_since(start));
    bystanders.watched("fill", start);
    let full = tallies(&flows).await?;
    let waiting: u64 = full.iter().map(Tally::waiting).sum();
    report.count("entries", waiting);
    report.count("refused", full.iter().map(|tally| tally.refused).sum());
    ensure!(full.iter().all(|tally| tally.answered == 0), "a call was answered across the cut");
    bystanders.bank.refund().await?;

    bystanders.gap().await;
    // The bystanders' own records are in this figure too.
    let disk_full_mib = disk_mib()?;
    let entry_bytes = (disk_full_mib - disk_before_mib) * MIB / waiting as f64;
    report.at_most("disk_bytes_per_entry", entry_bytes, f64::from(args.bytes) + 384.0);
    rig.kill(0);
    report.at_most("restart_s", rig.restart(&backlog.roots[0]).await?, 2.0);
    bystanders.gap().await;
    if rig.network.copies() > 1 {
        let start = Instant::now();
        report.figure("refill_s", rig.refill_a_follower(0).await?);
        bystanders.watched("refill", start);
    }
    report.count("bytes_sent_during_cut", backlog.wire_bytes() - bytes_at_cut);

    let stop = Arc::new(AtomicBool::new(false));
    let new_calls = tokio::spawn(keep_calling(new.clone(), args.new_per_s, stop.clone()));
    let start = Instant::now();
    drop(cut);
    backlog.drain(&flows, waiting, report).await?;
    bystanders.watched("drain", start);
    stop.store(true, Relaxed);
    new_calls.await??;
    until("the new calls are answered", async || Ok(new.tally().await?.waiting() == 0)).await?;

    let mut answered = new.check().await?.answered;
    report.count("new_calls", answered);
    for flow in &flows {
        answered += flow.check().await?.answered;
    }
    let sent_bytes = (backlog.wire_bytes() - bytes_at_cut) as f64;
    report.at_most("wire_ratio", sent_bytes / (needed_bytes * answered as f64), 1.1);
    bystanders.finish(report).await?;
    report.at_most("max_rss_mib", rig.peak_rss_mib(0..peers.end), 256.0);
    rig.check_tables().await?;
    report.figure("disk_full_mib", disk_full_mib);
    let disk_after_mib = disk_mib()?;
    report.figure("disk_after_mib", disk_after_mib);
    // The space need not be given back, but then a later backlog must fit in it.
    backlog.sample(args.calls.div_ceil(6)).await?;
    report.figure("disk_growth_in_next_backlog_mib", disk_mib()? - disk_after_mib);
    rig.stop().await
}

impl Backlog<'_> {
    async fn flow(&self, peer: usize) -> Result<Flow> {
        let (from, to) = if self.args.inbound { (peer, 0) } else { (0, peer) };
        Flow::new(&self.rig, &self.roots[from], &self.roots[to], self.args.bytes).await
    }

    async fn flows(&self) -> Result<Vec<Flow>> {
        let mut flows = Vec::new();
        for peer in self.peers.clone() {
            flows.push(self.flow(peer).await?);
        }
        self.rig.quiet(0..self.peers.end).await?;
        Ok(flows)
    }

    fn cut(&self) -> Fault {
        self.rig.proxy.cut(end(0), ends(self.peers.clone()))
    }

    /// Both ways, TLS included. Only the links under test pass through the proxy.
    fn wire_bytes(&self) -> u64 {
        self.rig.proxy.bytes(Ends::All, Ends::All)
    }

    /// Fills and drains a backlog with no cuts, and returns the bytes that each call took on the wire. It waits
    /// behind a refusal, which leaves nothing in a socket to be sent twice.
    async fn sample(&self, calls: u64) -> Result<f64> {
        let flow = self.flow(1).await?;
        let down = self.rig.proxy.refuse(end(0), end(1));
        self.fill(std::slice::from_ref(&flow), calls, None).await?;
        let before = self.wire_bytes();
        drop(down);
        until("the sample has drained", async || Ok(flow.tally().await?.waiting() == 0)).await?;
        Ok((self.wire_bytes() - before) as f64 / flow.check().await?.answered as f64)
    }

    async fn fill(&self, flows: &[Flow], calls: u64, per_s: Option<u64>) -> Result<()> {
        let small = self.args.inbound && flows.len() > 1;
        let weight = |flow: usize| if small && flow == 0 { 1 } else { SMALL_SHARE };
        let weights: u64 = (0..flows.len()).map(weight).sum();
        let size = per_s.map_or(200, |per_s| per_s.div_ceil(100));
        let size = size.min((1 << 20) / u64::from(self.args.bytes.max(1))).max(1);
        let mut batches: Vec<_> = (0..flows.len())
            .flat_map(|flow| {
                pieces((calls * weight(flow)).div_ceil(weights), size).map(move |piece| (piece, flow))
            })
            .collect();
        batches.sort();

        let (start, mut sent) = (Instant::now(), 0);
        let jobs = batches.into_iter().map(|((_, count), flow)| {
            let due = start + Duration::from_secs_f64(per_s.map_or(0.0, |per_s| sent as f64 / per_s as f64));
            let flow = flows[flow].clone();
            sent += count;
            async move {
                if per_s.is_some() {
                    sleep_until(due.into()).await;
                }
                flow.fill(count).await.map(drop)
            }
        });
        let senders = if self.args.inbound { flows.len() } else { 1 };
        together(4 * senders, jobs).await.map(drop)
    }

    async fn drain(&self, flows: &[Flow], full: u64, report: &mut Report) -> Result<()> {
        let start = Instant::now();
        let (mut cuts, mut first_s, mut estimate_s) = (0, f64::NAN, f64::NAN);
        until("the backlog has settled", async || {
            let tallies = tallies(flows).await?;
            let left: u64 = tallies.iter().map(Tally::waiting).sum();
            if tallies[0].waiting() == 0 {
                first_s = first_s.min(s_since(start));
            }
            if estimate_s.is_nan() && left < full / 2 {
                estimate_s = s_since(start) + self.rig.status(0).await?.drain_s.unwrap_or(f64::NAN);
            }
            if left > 0 && cuts < (full - left) * (self.args.cuts + 1) / full {
                self.rig.proxy.reset(end(0), ends(self.peers.clone()));
                cuts += 1;
            }
            // Asking many flows at every poll would be a load of its own.
            sleep(Duration::from_millis(flows.len() as u64)).await;
            Ok(left == 0)
        })
        .await?;
        // Any other shape of backlog is held to the promise, not to the target for the standard one.
        let standard = self.rig.network.copies() == 1 && flows.len() == 1 && full <= 6_000_000;
        report.at_most("settle_s", s_since(start), if standard { 45.0 } else { 60.0 });
        report.figure("settle_s_expected_half_way", estimate_s);
        if self.args.inbound {
            report.figure("small_settle_s", first_s);
        }
        report.count("cuts", cuts);
        Ok(())
    }
}

async fn tallies(flows: &[Flow]) -> Result<Vec<Tally>> {
    together(64, flows.iter().cloned().map(|flow| async move { flow.tally().await })).await
}

async fn keep_calling(flow: Flow, per_s: u64, stop: Arc<AtomicBool>) -> Result<()> {
    let (start, mut made) = (Instant::now(), 0);
    while !stop.load(Relaxed) {
        let count = ((s_since(start) * per_s as f64) as u64 - made).min(1000);
        flow.fill(count).await?;
        made += count;
        sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}
