//! The hub of `workloads/hub.toml` with no fault, under a rate that rises in steps until it falls behind: once with
//! its full tables and once with small ones. Each is a drill, so every invariant is checked.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use toml::{Table, Value};
use vatkeep_client::Ref;
use vatkeep_drill::workload::Workload;
use vatkeep_drill::{Options, Timeline};
use vatkeep_local::{Network, Object};

use crate::report::Report;
use crate::rig;
use crate::waits::s_since;

const WORKLOAD: &str = include_str!("../../../workloads/hub.toml");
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
    #[arg(long, default_value_t = 40_000)]
    to: u32,
    /// How long each step lasts. The first is made twice, to warm up.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    step_s: u16,
    /// Leave out the run with small tables, and so `table_ratio`.
    #[arg(long)]
    no_ratio: bool,
    /// How long to wait for the garbage cycle to be collected.
    #[arg(long, default_value_t = 90)]
    collect_s: u64,
}

/// What one step came to.
#[derive(Clone, Copy)]
struct Step {
    swaps_per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
}

pub fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    ensure!(args.from <= args.to, "--from must be at most --to");
    let mut collect_s = f64::NAN;
    let collect = async |network: &Network| {
        collect_s = collect_a_cycle(network, rig, Duration::from_secs(args.collect_s)).await?;
        Ok(())
    };
    let (drill, steps) = climb(args, rig, args.references, collect)?;
    let best = held(&steps);
    report.at_least("swaps_per_s", best.swaps_per_s, 16_000.0);
    report.figure("p50_ms", best.p50_ms);
    report.at_most("p99_ms", best.p99_ms, P99_LIMIT_MS);
    report.figure("peak_swaps_per_s", peak(&steps));
    report.at_most("collect_s", collect_s, 60.0);
    for (key, figure) in [
        ("max_rss_mib", drill.max_rss_mib),
        ("sync_p99_ms", drill.sync_p99_ms),
        ("generator_late_p99_ms", drill.generator_late_p99_ms),
    ] {
        report.figure(key, figure.0.unwrap_or(f64::NAN));
    }
    if !args.no_ratio {
        let (_, small) = climb(args, rig, SMALL_REFERENCES, async |_| Ok(()))?;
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
    fastest.unwrap_or(Step { swaps_per_s: 0.0, p50_ms: f64::NAN, p99_ms })
}

fn peak(steps: &[Step]) -> f64 {
    steps.iter().map(|step| step.swaps_per_s).fold(0.0, f64::max)
}

/// Returns the steps that ran to their end, without the warm-up.
fn climb(
    args: &Args,
    rig: &rig::Args,
    references: u32,
    afterwards: impl AsyncFnOnce(&Network) -> Result<()>,
) -> Result<(vatkeep_drill::Report, Vec<Step>)> {
    let rising = std::iter::successors(Some(f64::from(args.from)), |rate| Some(rate * STEP_RATIO));
    let rates: Vec<f64> =
        [f64::from(args.from)].into_iter().chain(rising.take_while(|rate| *rate <= args.to.into())).collect();
    let text = workload(args, references, &rates).context("hub.toml has changed its shape")?;
    let options = Options {
        programs: rig.programs.clone(),
        keep: rig.keep.as_ref().map(|dir| dir.join(format!("{references}-references"))),
        stop_when_behind: true,
        ..Options::default()
    };
    let workload = Workload::parse(&text, Some(rig.seed), Some(rig.copies))?;
    let drill = vatkeep_drill::judged(&workload, &options, afterwards)?;
    ensure!(drill.violations.is_empty(), "{}", drill.violations.join("; "));

    eprintln!("With {references} references a peer:\n offered  swaps/s    p50 ms    p99 ms");
    let whole_steps = (drill.load_s / f64::from(args.step_s)) as usize;
    let step = |(place, rate): (usize, &f64)| {
        let step = Step::of(&drill.timeline, place as i64, args.step_s.into());
        eprintln!("{rate:>8.0} {:>8.0} {:>9.1} {:>9.1}", step.swaps_per_s, step.p50_ms, step.p99_ms);
        step
    };
    let steps = rates.iter().enumerate().take(whole_steps).skip(1).map(step).collect();
    Ok((drill, steps))
}

impl Step {
    fn of(timeline: &Timeline, place: i64, step_s: i64) -> Self {
        let (waits, committed) = timeline.over(place * step_s..(place + 1) * step_s);
        let swaps_per_s = committed as f64 / step_s as f64;
        Self { swaps_per_s, p50_ms: waits.percentile(50.0), p99_ms: waits.percentile(99.0) }
    }
}

/// The file, with these sizes and rates and no fault. Its streams keep their shares of the rate.
fn workload(args: &Args, references: u32, rates: &[f64]) -> Option<String> {
    let mut file: Table = WORKLOAD.parse().ok()?;
    let (kernels, step_s) = (FIRST_MEMBER as i64 + i64::from(args.peers), f64::from(args.step_s));
    file.remove("fault");
    file.remove("pass");
    file["kernels"] = kernels.into();
    file["groups"]["member"][1] = (kernels - 1).into();
    file["link"][0]["standing_refs"] = references.into();
    file["time"]["load_s"] = (rates.len() as f64 * step_s).into();
    let streams = file["stream"].as_array_mut()?;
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
