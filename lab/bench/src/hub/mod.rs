//! The hub of `workloads/hub.toml` with no fault, under a rate that rises in steps until it falls behind: once with
//! its full tables and once with small ones. Its members are [played], or are the real kernels of a drill.

mod batches;
mod holds;
mod member;
mod played;
mod stream;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use toml::{Table, Value};
use vatkeep_client::Ref;
use vatkeep_drill::history::Phase;
use vatkeep_drill::workload::Workload;
use vatkeep_drill::{Options, Timeline, ledger_name};
use vatkeep_local::{Network, Object, Slot, Usage};

use crate::report::{MIB, Report};
use crate::waits::s_since;
use crate::{apart, rig};

const WORKLOAD: &str = include_str!("../../../../workloads/hub.toml");
const HUB: usize = 0;
const FIRST_MEMBER: usize = 7;
const SMALL_REFERENCES: u32 = 400;
const STEP_RATIO: f64 = 1.1;
const P99_LIMIT_MS: f64 = 100.0;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(2..=3000))]
    peers: u16,
    /// References between the hub and each peer.
    #[arg(long, default_value_t = 40_000)]
    references: u32,
    /// Operations a second in the first step. Each step has a tenth more than the last.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    from: u32,
    /// The rate that no step passes.
    #[arg(long, default_value_t = 300_000)]
    to: u32,
    /// How long each step lasts. The first is made twice, to warm up.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    step_s: u16,
    /// Leave out the run with small tables, and so `table_ratio`.
    #[arg(long)]
    no_ratio: bool,
    /// Give each copy of the hub this many cores to itself.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// A workload of the same shape, in place of `hub.toml`.
    #[arg(long)]
    file: Option<std::path::PathBuf>,
    /// Run each member as a kernel, in a drill. They then need several times the hub's cores.
    #[arg(long)]
    real_members: bool,
    /// How long to wait for a garbage cycle through a real member to be collected.
    #[arg(long, default_value_t = 90)]
    collect_s: u64,
}

/// What one run came to.
#[derive(Default)]
struct Climb {
    timeline: Timeline,
    /// How late played operations began.
    lateness: Option<Timeline>,
    /// Those that the hub's own clients asked for.
    clients: Timeline,
    load_s: f64,
}

#[derive(Clone, Copy)]
struct Step {
    swaps_per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    late_p99_ms: f64,
}

/// What the hub has done since it started: its CPU over all copies, and its leader's counts.
const COSTS: [&str; 7] =
    ["cpu_us", "cranks", "cranks_run_ahead", "rounds", "entries", "records", "logged_bytes"];

async fn costs(network: &Network) -> Result<[f64; COSTS.len()]> {
    let counted = network.status(HUB).await?.counters;
    let cpu_us = usages(network).map(|usage| usage.cpu.as_micros() as u64).sum();
    Ok([
        cpu_us,
        counted.cranks,
        counted.cranks_run_ahead,
        counted.crank_rounds,
        counted.entries_received,
        counted.records,
        counted.record_bytes,
    ]
    .map(|it| it as f64))
}

fn usages(network: &Network) -> impl Iterator<Item = Usage> {
    (0..network.copies()).map(|copy| network.usage(Slot { kernel: HUB, copy }))
}

pub fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    ensure!(args.from <= args.to, "--from must be at most --to");
    let mut rig = rig.clone();
    if let Some(cores) = args.cores {
        rig.programs.first_kernels_cores = apart::set_aside(cores.into(), rig.copies)?;
    }
    let (mut spent, mut rss_bytes, mut collect_s) = ([0.0; COSTS.len()], 0, None);
    let watch = async |ended: Phase, network: &Network| {
        if ended == Phase::Audit {
            collect_s = Some(collect_a_cycle(network, &rig, Duration::from_secs(args.collect_s)).await?);
        } else {
            spent.iter_mut().zip(costs(network).await?).for_each(|(before, now)| *before = now - *before);
            rss_bytes = usages(network).map(|usage| usage.peak_rss_bytes).max().unwrap_or(0);
        }
        Ok(())
    };
    let (steps, swaps) = climb(args, &rig, args.references, watch)?;
    let best = held(&steps);
    report.at_least("swaps_per_s", best.swaps_per_s, if rig.copies == 1 { 100_000.0 } else { 60_000.0 });
    report.figure("p50_ms", best.p50_ms);
    report.at_most("p99_ms", best.p99_ms, P99_LIMIT_MS);
    report.figure("peak_swaps_per_s", peak(&steps));
    report.figure("generator_late_p99_ms", best.late_p99_ms);
    report.figure("max_rss_mib", rss_bytes as f64 / MIB);
    for (name, spent) in COSTS.into_iter().zip(spent) {
        report.figure(&format!("{name}_per_swap"), spent / swaps as f64);
    }
    collect_s.into_iter().for_each(|seconds| report.at_most("collect_s", seconds, 60.0));
    if !args.no_ratio {
        let (small, _) = climb(args, &rig, SMALL_REFERENCES, async |_, _| Ok(()))?;
        report.figure("small_swaps_per_s", held(&small).swaps_per_s);
        report.figure("small_p99_ms", held(&small).p99_ms);
        report.figure("small_peak_swaps_per_s", peak(&small));
        report.at_least("table_ratio", best.swaps_per_s / held(&small).swaps_per_s, 0.9);
        report.figure("peak_table_ratio", peak(&steps) / peak(&small));
    }
    Ok(())
}

/// The fastest step within the limit on p99. If there is none, it has no swaps and the lowest p99 of any.
fn held(steps: &[Step]) -> Step {
    let p99_ms = steps.iter().map(|step| step.p99_ms).fold(f64::NAN, f64::min);
    let prompt = steps.iter().copied().filter(|step| step.p99_ms <= P99_LIMIT_MS);
    let fastest = prompt.max_by(|a, b| a.swaps_per_s.total_cmp(&b.swaps_per_s));
    fastest.unwrap_or(Step { swaps_per_s: 0.0, p50_ms: f64::NAN, p99_ms, late_p99_ms: f64::NAN })
}

fn peak(steps: &[Step]) -> f64 {
    steps.iter().map(|step| step.swaps_per_s).fold(0.0, f64::max)
}

/// Returns the steps that ran to their end, without the warm-up, and how many settlements were committed in all.
fn climb(
    args: &Args,
    rig: &rig::Args,
    references: u32,
    watch: impl AsyncFnMut(Phase, &Network) -> Result<()>,
) -> Result<(Vec<Step>, usize)> {
    let rising = std::iter::successors(Some(f64::from(args.from)), |rate| Some(rate * STEP_RATIO));
    let rates: Vec<f64> =
        [f64::from(args.from)].into_iter().chain(rising.take_while(|rate| *rate <= args.to.into())).collect();
    let file = args
        .file
        .as_ref()
        .map_or(Ok(WORKLOAD.into()), std::fs::read_to_string)
        .context("cannot read --file")?;
    Workload::parse(&file, None, None)?;
    let text =
        workload(&file, args, rig, references, &rates).context("the workload lacks the shape of hub.toml")?;
    let workload = Workload::parse(&text, Some(rig.seed), Some(rig.copies))?;
    let keep = rig.keep.as_ref().map(|dir| dir.join(format!("{references}-references")));
    let mut late_p99_ms = f64::NAN;
    let Climb { timeline, lateness, clients, load_s } = if args.real_members {
        let options =
            Options { programs: rig.programs.clone(), keep, stop_when_behind: true, ..Options::default() };
        let drill = vatkeep_drill::judged(&workload, &options, watch)?;
        ensure!(drill.violations.is_empty(), "{}", drill.violations.join("; "));
        late_p99_ms = drill.generator_late_p99_ms.0.unwrap_or(f64::NAN);
        Climb { timeline: drill.timeline, load_s: drill.load_s, ..Climb::default() }
    } else if rig.programs.hold_swaps {
        played::run::<holds::Holds>(&workload, &rig::Args { keep, ..rig.clone() }, watch)?
    } else {
        ensure!(rig.programs.are_all_shipped(), "--modules needs --real-members");
        played::run::<batches::Batches>(&workload, &rig::Args { keep, ..rig.clone() }, watch)?
    };

    eprintln!(
        "With {references} references a peer:\n offered  swaps/s    p50 ms    p99 ms  clients' p99  late p99"
    );
    let step_s = i64::from(args.step_s);
    let step = |(place, rate): (i64, &f64)| {
        let seconds = place * step_s..(place + 1) * step_s;
        let (waits, committed) = timeline.over(seconds.clone());
        let (swaps_per_s, [p50_ms, p99_ms]) =
            (committed as f64 / step_s as f64, [50.0, 99.0].map(|percent| waits.percentile(percent)));
        let late_p99_ms =
            lateness.as_ref().map_or(late_p99_ms, |late| late.over(seconds.clone()).0.percentile(99.0));
        let clients_p99_ms = clients.over(seconds).0.percentile(99.0);
        eprintln!(
            "{rate:>8.0} {swaps_per_s:>8.0} {p50_ms:>9.1} {p99_ms:>9.1} {clients_p99_ms:>13.1} {late_p99_ms:>9.1}"
        );
        Step { swaps_per_s, p50_ms, p99_ms, late_p99_ms }
    };
    let steps = (0..).zip(&rates).take((load_s / step_s as f64) as usize).skip(1).map(step).collect();
    Ok((steps, timeline.committed()))
}

/// The file, with these sizes and rates and no fault. Its streams keep their shares of the rate.
fn workload(text: &str, args: &Args, rig: &rig::Args, references: u32, rates: &[f64]) -> Option<String> {
    let mut file: Table = text.parse().ok()?;
    let (kernels, step_s) = (FIRST_MEMBER as i64 + i64::from(args.peers), f64::from(args.step_s));
    file.remove("fault");
    file.remove("pass");
    file["kernels"] = kernels.into();
    file["groups"]["member"][1] = (kernels - 1).into();
    file["link"][0]["standing_refs"] = references.into();
    file["time"]["load_s"] = (rates.len() as f64 * step_s).into();
    let streams = file["stream"].as_array_mut()?;
    if rig.programs.hold_swaps {
        let mix = streams[0]["mix"].as_table_mut()?;
        mix["swap"] = (mix.remove("pipelined")?.as_integer()? + mix["swap"].as_integer()?).into();
    }
    let weights =
        streams.iter().map(|stream| stream["rate"][0][1].as_integer()).collect::<Option<Vec<_>>>()?;
    for (stream, weight) in streams.iter_mut().zip(&weights) {
        let share = *weight as f64 / weights.iter().sum::<i64>() as f64;
        let ends = |(place, rate): (usize, &f64)| {
            [place, place + 1].map(|end| vec![end as f64 * step_s, rate * share])
        };
        stream["rate"] = Value::from(rates.iter().enumerate().flat_map(ends).collect::<Vec<_>>());
    }
    Some(file.to_string())
}

/// Makes a garbage cycle from a member through the hub and back, once the load has drained. Returns the seconds until
/// both have freed it, or NaN if `patience` ends first.
async fn collect_a_cycle(network: &Network, rig: &rig::Args, patience: Duration) -> Result<f64> {
    let smith = async |kernel| {
        let module = rig.programs.module(kernel, "bench", vatkeep_vats::BENCH)?;
        let url = network.operator(kernel).await?.deploy("bench", &module, &()).await?;
        Object { kernel, client: network.client(kernel), url }.make("smith", ()).await
    };
    let (member, hub) = (smith(FIRST_MEMBER).await?, smith(HUB).await?);
    let others = [Ref(network.introduce(HUB, hub.url.0, FIRST_MEMBER).await?)];
    let objects = async || {
        anyhow::Ok(network.status(HUB).await?.rows.objects + network.status(FIRST_MEMBER).await?.rows.objects)
    };
    let bare = objects().await?;
    // It is kept until it has been counted, so that it is known to have been made.
    member.ask::<u64>("forge", (others, 1, (member.url, 0))).await?;
    let whole: u64 = member.ask("walk", (0, 2)).await?;
    ensure!(whole == 1 && objects().await? > bare, "the cycle was not made");
    member.ask::<()>("release", (0,)).await?;
    let start = Instant::now();
    while objects().await? > bare {
        if start.elapsed() > patience {
            return Ok(f64::NAN);
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(s_since(start))
}
