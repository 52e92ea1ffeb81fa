//! Vat-to-vat calls between two kernels. Each changes the callee's state, and is awaited by a suspended call of
//! its own, which checks the echoed payload: two cranks and two durable entries a call.

use std::time::Duration;

use anyhow::Result;

use crate::flow::Flow;
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::seconds;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Calls in flight.
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    window: u32,
    /// The payload of each call, and of its answer.
    #[arg(long, default_value_t = 128)]
    bytes: u32,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 2).await?;
    let roots = rig.roots(0..2).await?;
    let flow = Flow::new(&rig, &roots[0], &roots[1], args.bytes).await?;
    let cpu = async || Ok([rig.cpu_s(0..1), rig.cpu_s(1..2)]);
    let run = flow.saturate(args.window as usize, args.seconds, cpu).await?;

    report.at_least("calls_per_s", run.calls_per_s(), 140_000.0);
    let [caller_s, callee_s] = [0, 1].map(|kernel| run.last[kernel] - run.first[kernel]);
    report.figure("cores", (caller_s + callee_s) / run.seconds);
    report.figure("caller_cpu_us_per_call", caller_s * 1e6 / run.calls as f64);
    report.figure("callee_cpu_us_per_call", callee_s * 1e6 / run.calls as f64);
    report.figure("max_rss_mib", rig.peak_rss_mib(0..2));
    rig.check_tables().await
}
