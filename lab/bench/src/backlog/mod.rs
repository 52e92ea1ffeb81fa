//! A cut leaves millions of calls in outboxes, each awaited by a vat. Kernel 0 is killed once while they are full.
//! After the heal new calls to an echo vat keep coming, and the links are reset again and again as they drain.
//!
//! Kernel 0 sends to its peers, or with `--inbound` they send to it. The bytes that a call needs are measured
//! first, on a small backlog that drains with no cut.

mod pile;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pile::{Load, Pile};
use tokio::time::{sleep, sleep_until};
use vatkeep_kernel::Limits;
use vatkeep_proxy::{Ends, Fault};

use crate::bystanders::{self, Bystanders};
use crate::flow::Tally;
use crate::report::{MIB, Report};
use crate::rig::{self, Object, Plan, Rig, end, ends};
use crate::waits::{pieces, s_since, seconds, together, until, until_within};

/// With `--inbound`, the first peer's backlog is this much smaller than the others'.
const SMALL_SHARE: u64 = 100;
const PROMISED_S: f64 = 60.0;
const DRAIN_PATIENCE: Duration = Duration::from_secs(900);
/// Calls that may be open for the bystanders and the new calls, when the backlog has ended.
const OTHERS_CALLS: u64 = 10_000;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// What fills the outboxes.
    #[arg(long, value_enum, default_value_t = Load::Refunds)]
    load: Load,
    /// The timeout of the settlements that are refunded.
    #[arg(long, default_value = "10", value_parser = seconds)]
    timeout_s: Duration,
    /// Calls to make during the cut. Those past the outbox's limits must be refused.
    #[arg(long, default_value_t = 6_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    calls: u64,
    /// The payload of each echo, or the memo of each reserve.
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
    /// The outboxes' limits. Without it they are the defaults.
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
    let entries = args.outbox_entries.unwrap_or(limits.kernel_outbox_entries);
    (limits.peer_outbox_entries, limits.kernel_outbox_entries) = (entries, entries);
    let plan = Plan::new(rig, peers.end + 1 + bystanders::KERNELS, limits)?;
    let rig = plan.proxy(0, peers.clone())?.start().await?;
    let backlog =
        Backlog { args, roots: rig.roots(0..peers.end).await?, rig: rig.clone(), peers: peers.clone() };
    let senders = backlog.senders();

    let needed_bytes = backlog.sample(args.load, args.calls.div_ceil(30)).await?;
    let echo_bytes = backlog.sample(Load::Echo, args.calls.div_ceil(300)).await?;
    report.figure("wire_bytes_per_call", needed_bytes);
    let (piles, new) = (backlog.piles().await?, backlog.pile(Load::Echo, 1).await?);
    let each = args.load.entries();
    let mut bystanders = Bystanders::start(&args.bystanders, &rig).await?;

    let (cut, start, bytes_at_cut) = (backlog.cut(), Instant::now(), backlog.wire_bytes());
    let disk_mib = || senders.clone().map(|kernel| rig.disk_mib(kernel..kernel + 1)).sum::<Result<f64>>();
    let disk_before_mib = disk_mib()?;
    backlog.fill(args.load, &piles, args.calls, args.fill_per_s).await?;
    report.figure("fill_s", s_since(start));
    bystanders.watched("fill", start);
    let full = tallies(&piles).await?;
    let waiting: u64 = full.iter().map(Tally::waiting).sum();
    let entries = if args.load == Load::Echo { waiting } else { backlog.outbox_entries().await? };
    report.count("calls", waiting * each);
    if matches!(args.load, Load::Refunds | Load::Commits) {
        report.count("settlements", waiting);
    }
    // One may carry the reserves of many settlements.
    report.count("entries", entries);
    report.count("refused", full.iter().map(|tally| tally.refused * each).sum());
    ensure!(full.iter().all(|tally| tally.answered == 0), "a call was answered across the cut");
    bystanders.bank.refund().await?;

    bystanders.gap().await;
    // The bystanders' own records are in this figure too.
    let disk_full_mib = disk_mib()?;
    let entry_bytes = (disk_full_mib - disk_before_mib) * MIB / (waiting * each) as f64;
    match args.load {
        Load::Echo => report.at_most("disk_bytes_per_entry", entry_bytes, f64::from(args.bytes) + 384.0),
        // Settlements' own records are in it too.
        _ => report.figure("disk_bytes_per_entry", entry_bytes),
    }
    rig.kill(0);
    report.at_most("restart_s", rig.restart(&backlog.roots[0]).await?, 2.0);
    bystanders.gap().await;
    if rig.network.copies() > 1 {
        let start = Instant::now();
        report.figure("refill_s", rig.refill_a_follower(0).await?.0);
        bystanders.watched("refill", start);
    }
    report.count("bytes_sent_during_cut", backlog.wire_bytes() - bytes_at_cut);

    let stop = Arc::new(AtomicBool::new(false));
    let new_calls = tokio::spawn(keep_calling(new.clone(), args.new_per_s, stop.clone()));
    let start = Instant::now();
    drop(cut);
    let settle_s = backlog.drain(&piles, waiting, report).await?;
    bystanders.watched("drain", start);
    stop.store(true, Relaxed);
    new_calls.await??;
    let new_calls = new.check().await?;
    report.count("new_calls", new_calls);
    let sent_bytes = (backlog.wire_bytes() - bytes_at_cut) as f64;
    let all_needed = needed_bytes * (waiting * each) as f64 + echo_bytes * new_calls as f64;
    report.at_most("wire_ratio", sent_bytes / all_needed, 1.1);
    bystanders.finish(report).await?;
    report.at_most("max_rss_mib", rig.peak_rss_mib(0..peers.end), 256.0);
    for pile in &piles {
        pile.check().await?;
    }
    rig.check_tables().await?;
    report.figure("disk_full_mib", disk_full_mib);
    let disk_after_mib = disk_mib()?;
    report.figure("disk_after_mib", disk_after_mib);
    // The space need not be given back, but then a later backlog must fit in it. Escrows and ledgers keep records.
    if args.load == Load::Echo {
        backlog.sample(args.load, args.calls.div_ceil(6)).await?;
        report.figure("disk_growth_in_next_backlog_mib", disk_mib()? - disk_after_mib);
    }
    // It comes last, so that a late backlog's answers are checked too.
    ensure!(settle_s <= PROMISED_S, "the backlog took {settle_s:.0} s to settle");
    rig.stop().await
}

impl Backlog<'_> {
    async fn pile(&self, load: Load, peer: usize) -> Result<Pile> {
        let (from, to) = if self.args.inbound { (peer, 0) } else { (0, peer) };
        let (from, to, healthy) = (&self.roots[from], &self.roots[to], self.peers.end);
        let (bytes, timeout) = (self.args.bytes, self.args.timeout_s);
        Pile::new(&self.rig, pile::Plan { load, from, to, healthy, bytes, timeout }).await
    }

    async fn piles(&self) -> Result<Vec<Pile>> {
        let mut piles = Vec::new();
        for peer in self.peers.clone() {
            piles.push(self.pile(self.args.load, peer).await?);
        }
        self.rig.quiet(0..self.peers.end).await?;
        Ok(piles)
    }

    fn senders(&self) -> Range<usize> {
        if self.args.inbound { self.peers.clone() } else { 0..1 }
    }

    /// Those that wait for the kernels on the other side of the cut.
    async fn outbox_entries(&self) -> Result<u64> {
        let cut_off: Vec<_> = (0..self.peers.end).map(|kernel| self.rig.network.id(kernel)).collect();
        let mut entries = 0;
        for kernel in self.senders() {
            let peers = self.rig.admin(kernel).await?.peers().await?;
            entries += peers
                .iter()
                .filter(|peer| cut_off.contains(&peer.id))
                .map(|peer| peer.outbox_entries)
                .sum::<u64>();
        }
        Ok(entries)
    }

    async fn has_caught_up(&self) -> Result<bool> {
        let mut calls = 0;
        for kernel in self.senders() {
            calls += self.rig.status(kernel).await?.rows.suspended_calls;
        }
        Ok(calls <= OTHERS_CALLS)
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
    async fn sample(&self, load: Load, calls: u64) -> Result<f64> {
        let pile = self.pile(load, 1).await?;
        let down = self.rig.proxy.refuse(end(0), end(1));
        self.fill(load, std::slice::from_ref(&pile), calls, None).await?;
        let before = self.wire_bytes();
        drop(down);
        until("the sample has drained", async || Ok(pile.tally().await?.waiting() == 0)).await?;
        self.rig.quiet(self.peers.clone()).await?;
        let bytes = self.wire_bytes() - before;
        Ok(bytes as f64 / (pile.check().await? * load.entries()) as f64)
    }

    /// Returns once the calls are all in outboxes, and the settlements that time out have done so.
    async fn fill(&self, load: Load, piles: &[Pile], calls: u64, per_s: Option<u64>) -> Result<()> {
        let (calls, per_s) =
            (calls.div_ceil(load.entries()), per_s.map(|per_s| per_s.div_ceil(load.entries())));
        let small = self.args.inbound && piles.len() > 1;
        let weight = |pile: usize| if small && pile == 0 { 1 } else { SMALL_SHARE };
        let weights: u64 = (0..piles.len()).map(weight).sum();
        let size = per_s.map_or(200, |per_s| per_s.div_ceil(100));
        let size = size.min((1 << 20) / u64::from(self.args.bytes.max(1))).max(1);
        let mut batches: Vec<_> = (0..piles.len())
            .flat_map(|pile| {
                pieces((calls * weight(pile)).div_ceil(weights), size).map(move |piece| (piece, pile))
            })
            .collect();
        batches.sort();

        let (start, mut sent) = (Instant::now(), 0);
        let jobs = batches.into_iter().map(|((_, count), pile)| {
            let due = start + Duration::from_secs_f64(per_s.map_or(0.0, |per_s| sent as f64 / per_s as f64));
            let pile = piles[pile].clone();
            sent += count;
            async move {
                if per_s.is_some() {
                    sleep_until(due.into()).await;
                }
                pile.fill(count).await
            }
        });
        let senders = if self.args.inbound { piles.len() } else { 1 };
        together(4 * senders, jobs).await?;
        for pile in piles.iter().filter(|_| load == Load::Refunds) {
            if let Pile::Settlements(stranded) = pile {
                until("the settlements have timed out", async || stranded.has_timed_out().await).await?;
            }
        }
        Ok(())
    }

    /// Returns how many seconds it took.
    async fn drain(&self, piles: &[Pile], full: u64, report: &mut Report) -> Result<f64> {
        let start = Instant::now();
        let (mut cuts, mut first_s, mut estimate_s, mut answered_s) = (0, f64::NAN, f64::NAN, f64::NAN);
        until_within(DRAIN_PATIENCE, "the backlog has settled", async || {
            let tallies = tallies(piles).await?;
            let left: u64 = tallies.iter().map(Tally::waiting).sum();
            if self.args.load == Load::Commits && answered_s.is_nan() && all_decided(piles).await? {
                answered_s = s_since(start);
            }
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
            // Asking many piles at every poll would be a load of its own.
            sleep(Duration::from_millis(piles.len() as u64)).await;
            // A tally of settlements is a sample, so the ledgers and the kernels must agree that nothing still waits.
            Ok(left == 0
                && all_released(piles).await?
                && (matches!(self.args.load, Load::Echo | Load::Payments) || self.has_caught_up().await?))
        })
        .await?;
        // Any other shape of backlog is held to the promise, not to the target for the standard one.
        let standard = self.rig.network.copies() == 1 && piles.len() == 1 && self.args.calls <= 6_000_000;
        if self.args.load == Load::Commits {
            report.at_most("reserves_answered_s", answered_s, PROMISED_S);
        }
        let settle_s = s_since(start);
        report.at_most(
            "settle_s",
            settle_s,
            if standard && self.args.load != Load::Commits { 20.0 } else { PROMISED_S },
        );
        // New calls wait behind what the backlog's answers have left in the outbox: a drop for each hold, for one.
        until_within(DRAIN_PATIENCE, "new calls have caught up", async || self.has_caught_up().await).await?;
        report.figure("caught_up_s", s_since(start));
        report.figure("settle_s_expected_half_way", estimate_s);
        if self.args.inbound {
            report.figure("small_settle_s", first_s);
        }
        report.count("cuts", cuts);
        Ok(settle_s)
    }
}

async fn tallies(piles: &[Pile]) -> Result<Vec<Tally>> {
    together(64, piles.iter().cloned().map(|pile| async move { pile.tally().await })).await
}

async fn all_decided(piles: &[Pile]) -> Result<bool> {
    let asks = piles.iter().cloned().map(|pile| async move { pile.is_decided().await });
    Ok(together(64, asks).await?.into_iter().all(|decided| decided))
}

async fn all_released(piles: &[Pile]) -> Result<bool> {
    for pile in piles {
        if let Pile::Settlements(stranded) = pile
            && stranded.open_holds(0).await? + stranded.open_holds(1).await? > 0
        {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn keep_calling(pile: Pile, per_s: u64, stop: Arc<AtomicBool>) -> Result<()> {
    let (start, mut made) = (Instant::now(), 0);
    while !stop.load(Relaxed) {
        let count = ((s_since(start) * per_s as f64) as u64 - made).min(1000);
        pile.fill(count).await?;
        made += count;
        sleep(Duration::from_millis(5)).await;
    }
    Ok(())
}
