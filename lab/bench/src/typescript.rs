//! TypeScript vats: awaited calls between two kernels with a core each, fifty different modules in one kernel, and a
//! full outbox behind a cut.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use vatkeep_client::Ref;
use vatkeep_kernel::Limits;

use crate::apart::confine;
use crate::report::Report;
use crate::rig::{self, Object, Plan, Rig, end};
use crate::waits::{s_since, seconds, together, until};

const SOURCE: &str = include_str!("typescript.ts");
const MODULES: u64 = 50;
/// The payments that one crank begins.
const BATCH: u64 = 500;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Calls in flight.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    window: u64,
    /// The most payments to begin behind a cut. By default they go on until the kernel refuses them.
    #[arg(long)]
    backlog: Option<u64>,
}

fn build(rig: &Rig, edition: u64) -> Result<Vec<u8>> {
    let path = rig.network.root().join("counter.ts");
    std::fs::write(&path, SOURCE.replace("EDITION = 0", &format!("EDITION = {edition}")))?;
    vatkeep_typescript::build(&path)
}

/// The total, and the calls that were begun, finished and refused.
async fn tally(counter: &Object) -> Result<[u64; 4]> {
    counter.ask("tally", ()).await
}

struct Pair {
    caller: Object,
    callee: Object,
    /// The callee, at the caller's kernel.
    target: Ref,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Plan::new(rig, 3, Limits::default())?.proxy(0, 1..2)?.start().await?;
    let module = build(&rig, 0)?;
    let deploy = |kernel| rig.deploy(kernel, "counter", &module);
    let (start, idle_mib) = (Instant::now(), rig.rss_mib(2..3));
    let (caller, callee, _) = tokio::try_join!(deploy(0), deploy(1), deploy(2))?;
    report.figure("first_deploy_s", s_since(start));
    let many = many_modules(&rig, 2, report).await?;
    report.at_most("fifty_modules_mib", rig.rss_mib(2..3) - idle_mib, 100.0);
    report.figure("idle_kernel_mib", idle_mib);
    keep_busy(&many, args, &rig, report).await?;

    let pair = Pair { target: rig.introduce(&callee, 0).await?, caller, callee };
    let allowed = sched_getaffinity(None)?;
    let processes = || (0..2).flat_map(|kernel| rig.slots(kernel)).filter_map(|slot| rig.network.pid(slot));
    for (process, core) in
        processes().zip((0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core)).cycle())
    {
        let mut own = CpuSet::new();
        own.set(core);
        confine(process, &own)?;
    }
    pair.saturate(args, &rig, report).await?;
    processes().try_for_each(|process| confine(process, &allowed))?;
    pair.backlog(args.backlog.unwrap_or(u64::MAX), &rig, report).await?;
    rig.check_tables().await
}

/// A deploy's time includes building its module.
async fn many_modules(rig: &Rig, kernel: usize, report: &mut Report) -> Result<Vec<Object>> {
    let (mut counters, mut deploys_s) = (Vec::new(), Vec::new());
    for edition in 1..MODULES {
        let start = Instant::now();
        let counter = rig.deploy(kernel, "counter", &build(rig, edition)?).await?;
        deploys_s.push(s_since(start));
        ensure!(counter.ask::<u64>("edition", ()).await? == edition, "a vat runs another's code");
        counters.push(counter);
    }
    deploys_s.sort_by(f64::total_cmp);
    report.at_most("deploy_s", deploys_s[deploys_s.len() / 2], 0.5);
    report.figure("slowest_deploy_s", deploys_s[deploys_s.len() - 1]);
    Ok(counters)
}

/// Clients call all of one kernel's vats at once: first with calls that do almost nothing, and then with some that price an order.
async fn keep_busy(counters: &[Object], args: &Args, rig: &Rig, report: &mut Report) -> Result<()> {
    for (load, lines) in [("light", 1), ("pricing", 200)] {
        let (start, first_cpu_s, duration) = (Instant::now(), rig.cpu_s(2..3), args.seconds / 2);
        let lane = |counter: &Object| {
            let counter = counter.clone();
            async move {
                let mut calls = 0_u64;
                while start.elapsed() < duration {
                    let price = counter.call::<u64>("price", (lines, calls)).await?;
                    ensure!(price == calls * lines * (lines + 1) / 2, "a call got another's answer");
                    calls += 1;
                }
                Ok(calls)
            }
        };
        let lanes = counters.iter().cycle().take(args.window as usize).map(lane);
        let calls = together(args.window as usize, lanes).await?.iter().sum::<u64>() as f64;
        report.figure(&format!("many_{load}_calls_per_s"), calls / s_since(start));
        report.figure(&format!("many_{load}_cpu_us_per_call"), (rig.cpu_s(2..3) - first_cpu_s) * 1e6 / calls);
    }
    Ok(())
}

impl Pair {
    /// Each is a client's call under an idempotency key, which awaits a call to the other kernel. Both change state.
    async fn saturate(&self, args: &Args, rig: &Rig, report: &mut Report) -> Result<()> {
        let cpu_s = || [0, 1].map(|kernel| rig.cpu_s(kernel..kernel + 1));
        let (start, first_cpu_s, duration, target) = (Instant::now(), cpu_s(), args.seconds, self.target);
        let lane = |_| {
            let caller = self.caller.clone();
            async move {
                let mut length = 0_u64;
                while start.elapsed() < duration {
                    length += 1;
                    ensure!(
                        caller.call::<u64>("relay", (target, length)).await? == length,
                        "a call got another's answer"
                    );
                }
                Ok(length)
            }
        };
        let lengths = together(args.window as usize, (0..args.window).map(lane)).await?;
        let calls: u64 = lengths.iter().sum();
        report.at_least("calls_per_s", calls as f64 / s_since(start), 15_000.0);
        for ((role, first_s), last_s) in ["caller", "callee"].into_iter().zip(first_cpu_s).zip(cpu_s()) {
            report.figure(&format!("{role}_cpu_us_per_call"), (last_s - first_s) * 1e6 / calls as f64);
        }
        let answered = (calls, lengths.iter().map(|length| length * (length + 1) / 2).sum());
        let ran = (tally(&self.caller).await?[2], tally(&self.callee).await?[0]);
        ensure!(ran == answered, "the answers add up to {answered:?}, but the vats ran {ran:?}");
        Ok(())
    }

    async fn backlog(&self, most: u64, rig: &Rig, report: &mut Report) -> Result<()> {
        let ([_, _, relayed, _], [total, ..]) = (tally(&self.caller).await?, tally(&self.callee).await?);
        let (cut, mut asked) = (rig.proxy.cut(end(0), end(1)), 0);
        while asked < most && tally(&self.caller).await?[3] == 0 {
            self.caller.call::<()>("fill", (self.target, BATCH)).await?;
            asked += BATCH;
        }
        let [_, begun, _, refused] = tally(&self.caller).await?;
        ensure!(begun + refused <= asked, "of {asked} payments, {begun} were begun and {refused} refused");
        report.count("backlog_payments", begun);

        let start = Instant::now();
        drop(cut);
        until("every payment has ended", async || {
            let [_, _, finished, refused] = tally(&self.caller).await?;
            Ok(finished - relayed + refused == asked)
        })
        .await?;
        report.at_most("drain_s", s_since(start), 60.0);
        let (begun, ran) = (tally(&self.caller).await?[1], tally(&self.callee).await?[0] - total);
        ensure!(ran == 4 * begun, "{begun} payments made {ran} calls");
        Ok(())
    }
}
