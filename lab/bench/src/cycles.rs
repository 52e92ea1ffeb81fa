//! Garbage cycles over two to five kernels, beside live ones that look just like them.
//!
//! A live ring has one holder: a vat on its own first kernel, a kernel that is cut off, or a message to that kernel
//! which is still in an outbox. All are walked after the garbage has gone. Then they are let go, and must go too.

use std::time::Instant;

use anyhow::{Result, ensure};
use vatkeep_client::Ref;
use vatkeep_kernel::Limits;

use crate::report::Report;
use crate::rig::{self, Object, Plan, Rig, end, ends};
use crate::waits::{pieces, s_since, together, until};

const RING_KERNELS: usize = 5;
/// The kernel that holds live rings, and is cut off.
const FAR: usize = RING_KERNELS;
const BATCH: u64 = 250;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Garbage cycles to make.
    #[arg(long, default_value_t = 100_000)]
    cycles: u64,
    /// Live cycles for each length and each kind of holder.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=1000))]
    live: u64,
}

struct Smiths {
    objects: Vec<Object>,
    /// `known[a][b]` is smith `b` at kernel `a`.
    known: Vec<Vec<Ref>>,
}

/// Rings that a smith keeps under a number.
struct Kept {
    keeper: usize,
    number: usize,
    length: usize,
}

impl Smiths {
    fn forge(
        &self,
        first: usize,
        length: usize,
        count: u64,
        kept: Option<&Kept>,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (smith, known) = (self.objects[first].clone(), &self.known[first]);
        let others: Vec<_> = (1..length).map(|step| known[(first + step) % RING_KERNELS]).collect();
        let keep = kept.map(|kept| (known[kept.keeper], kept.number));
        async move {
            let made: u64 = smith.ask("forge", (others, count, keep)).await?;
            ensure!(made == count, "asked for {count} rings, and got {made}");
            Ok(())
        }
    }

    async fn keep(&self, keeper: usize, count: u64, live: &mut Vec<Kept>) -> Result<()> {
        for length in 2..=RING_KERNELS {
            let kept = Kept { keeper, number: live.len(), length };
            self.forge(0, length, count, Some(&kept)).await?;
            live.push(kept);
        }
        Ok(())
    }
}

async fn objects(rig: &Rig, kernels: usize) -> Result<u64> {
    let mut objects = 0;
    for kernel in 0..kernels {
        objects += rig.status(kernel).await?.rows.objects;
    }
    Ok(objects)
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Plan::new(rig, FAR + 1, Limits::default())?.proxy(FAR, 0..FAR)?.start().await?;
    let mut smiths = Smiths { objects: Vec::new(), known: vec![Vec::new(); FAR] };
    for root in rig.roots(0..FAR + 1).await? {
        let smith = root.make("smith", ()).await?;
        for (kernel, known) in smiths.known.iter_mut().enumerate() {
            known.push(rig.introduce(&smith, kernel).await?);
        }
        smiths.objects.push(smith);
    }
    rig.quiet(0..FAR + 1).await?;
    let bare = objects(&rig, FAR + 1).await?;

    let mut live = Vec::new();
    smiths.keep(0, args.live, &mut live).await?;
    smiths.keep(FAR, args.live, &mut live).await?;
    rig.quiet(0..FAR + 1).await?;
    let cut = rig.proxy.cut(end(FAR), ends(0..FAR));
    let before = objects(&rig, FAR).await?;
    smiths.keep(FAR, args.live, &mut live).await?;
    // Each link is an object at its home and an import in the kernel before it.
    let live_objects = before + (2..=RING_KERNELS as u64).map(|length| 2 * length * args.live).sum::<u64>();

    let (start, cpu_before) = (Instant::now(), rig.cpu_s(0..FAR));
    let garbage = pieces(args.cycles, BATCH).enumerate();
    let forge =
        |(turn, (_, count))| smiths.forge(turn % RING_KERNELS, 2 + turn % (RING_KERNELS - 1), count, None);
    together(2 * RING_KERNELS, garbage.map(forge)).await?;
    report.figure("make_s", s_since(start));

    let start = Instant::now();
    until("the garbage is gone", async || Ok(objects(&rig, FAR).await? <= live_objects)).await?;
    report.at_most("collect_s", s_since(start), 60.0);
    report.figure("cpu_us_per_cycle", (rig.cpu_s(0..FAR) - cpu_before) * 1e6 / args.cycles as f64);
    report.figure("max_rss_mib", rig.peak_rss_mib(0..FAR));

    drop(cut);
    for Kept { keeper, number, length } in &live {
        let smith = &smiths.objects[*keeper];
        until("the rings in flight arrive", async || Ok(smith.ask::<u64>("count", (number,)).await? > 0))
            .await?;
        let whole: u64 = smith.ask("walk", (number, length)).await?;
        ensure!(whole == args.live, "only {whole} of {} live rings are whole", args.live);
    }
    report.count("live_cycles_kept", args.live * live.len() as u64);

    for Kept { keeper, number, .. } in &live {
        smiths.objects[*keeper].ask::<()>("release", (number,)).await?;
    }
    let start = Instant::now();
    until("the released rings are gone", async || Ok(objects(&rig, FAR + 1).await? == bare)).await?;
    report.at_most("collect_released_s", s_since(start), 60.0);
    rig.check_tables().await
}
