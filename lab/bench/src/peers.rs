//! A leader with a thousand peers is killed, and each of them calls its kernel at once.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use vatkeep_kernel::Limits;

use crate::flow::Flow;
use crate::report::Report;
use crate::rig::{self, Plan};
use crate::waits::{Waits, ms_since, together, until};

const HUB: usize = 0;
/// For the work that follows a reconnection, and for dials to reach their usual pace.
const REST: Duration = Duration::from_secs(1);

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Each has one copy. The kernel that they call has at least three.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    strikes: u16,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let peers = 1..1 + usize::from(args.peers);
    let plan =
        Plan::new(&rig::Args { copies: rig.copies.max(3), ..rig.clone() }, peers.end, Limits::default())?;
    let rig = plan.with_one_copy(peers.clone())?.start().await?;
    let roots = rig.roots(0..peers.end).await?;
    let flow = |peer: usize| {
        let (rig, peer, hub) = (rig.clone(), roots[peer].clone(), roots[HUB].clone());
        async move { Flow::new(&rig, &peer, &hub, 128).await }
    };
    let flows = together(16, peers.map(flow)).await?;
    let longest_ms = async |start| {
        let asks = flows.iter().cloned().map(|flow| async move { flow.ask().await });
        together(flows.len(), asks).await.map(|_| ms_since(start))
    };

    let (mut calm, mut struck) = (Vec::new(), Vec::new());
    for _ in 0..args.strikes {
        until("every copy is sound", async || {
            let info = rig.admin(HUB).await?.info().await?.copies.context("there is one copy")?;
            Ok(info.copies.iter().all(|copy| copy.sound && copy.voter))
        })
        .await?;
        tokio::time::sleep(REST).await;
        calm.push(longest_ms(Instant::now()).await?);
        let (leader, start) = (rig.network.ready(HUB).await?, Instant::now());
        rig.network.kill(leader);
        struck.push(longest_ms(start).await?);
        rig.network.start(leader)?;
    }
    together(16, flows.into_iter().map(|flow| async move { flow.check().await })).await?;
    let [calm, struck] = [calm, struck].map(Waits::from_iter);
    report.figure("calm_max_ms", calm.percentile(100.0));
    report.figure("killed_median_ms", struck.percentile(50.0));
    report.at_most("killed_max_ms", struck.percentile(100.0), 1000.0);
    Ok(())
}
