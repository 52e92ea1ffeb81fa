//! Swaps at a steady rate with a network between copies, beside a bare probe of the same rounds and hops.
//!
//! On one box, `--rtt-ms` lies between copies and between kernels, and clients are next to theirs. On several
//! machines only the probe runs, to set beside a drill on the same machines.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use vatkeep_faulty::Faults;
use vatkeep_kernel::Limits;
use vatkeep_proxy::{End, Proxy, Shape};
use vatkeep_rig::probe::rounds::{Probe, parties};
use vatkeep_rig::waits::{Waits, seconds};

use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Plan};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Swaps a second, over three kernels.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    per_s: u32,
    /// How long to time swaps, and then the probe.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Microseconds to add to each sync.
    #[arg(long, default_value_t = 0)]
    sync_delay_us: u64,
    /// Sync nothing, so that `--sync-delay-us` stands for a disk of each copy's own.
    #[arg(long)]
    own_disks: bool,
}

#[derive(clap::Args, Debug)]
pub struct ProbeArgs {
    /// Every machine's name or IPv4 address, in the same order on each. Use a network that you trust.
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// This machine's place in the list, from 0. The last machine has the client, and prints the figures.
    #[arg(long)]
    index: usize,
    /// A directory on the disk to be synced.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The first of the ten ports that the probe listens on.
    #[arg(long, default_value_t = 6900, value_parser = clap::value_parser!(u16).range(1..65_000))]
    first_port: u16,
    #[arg(long, default_value = "30", value_parser = seconds)]
    seconds: Duration,
}

pub async fn run(args: &Args, rig_args: &rig::Args, report: &mut Report) -> Result<()> {
    let plan = Plan::new(rig_args, 3, Limits::default())?.proxy_copies()?;
    let faults = Faults { sync_delay_us: args.sync_delay_us, ..Faults::default() };
    plan.network.slots().into_iter().for_each(|slot| plan.network.set_args(slot, faults.args()));
    let rig = plan.start().await?;
    let bank = Bank::open(&rig, 0..3, 0..3, 10_000, 0).await?;
    for disk in rig.disks(0..3) {
        disk.set_detached(args.own_disks).await?;
    }

    let warm_up = args.seconds / 5;
    let (timed_from, arrivals) = (Instant::now() + warm_up, bank.arrivals(args.per_s.into(), Busy::GiveUp)?);
    tokio::time::sleep(warm_up).await;
    let cpu_before_s = rig.cpu_s(0..3);
    tokio::time::sleep(args.seconds).await;
    let cpu_s = rig.cpu_s(0..3) - cpu_before_s;
    let swaps = arrivals.stop().await?.into_iter().filter(|(due, _)| *due >= timed_from);
    let waits: Vec<f64> = swaps.map(|(_, wait)| wait).collect();
    report.figure("cpu_us_per_swap", 1e6 * cpu_s / waits.len() as f64);
    bank.check().await?;
    rig.check_tables().await?;

    let waits = Waits::from_iter(waits);
    let bare = tokio::task::block_in_place(|| probe_here(args, rig_args, rig.network.root()))?;
    report.figure("p50_ms", waits.percentile(50.0));
    report.figure("p99_ms", waits.percentile(99.0));
    report_probe(&bare, report);
    report.figure("p50_ratio", waits.percentile(50.0) / bare.percentile(50.0));
    report.at_most("p99_ratio", waits.percentile(99.0) / bare.percentile(99.0), 1.3);
    rig.stop().await
}

fn report_probe(waits: &Waits, report: &mut Report) {
    report.figure("probe_p50_ms", waits.percentile(50.0));
    report.figure("probe_p99_ms", waits.percentile(99.0));
}

fn probe_here(args: &Args, rig: &rig::Args, dir: &Path) -> Result<Waits> {
    let (proxy, anywhere) = (Proxy::start(2)?, SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    proxy.shape_all(Shape::half_of(Duration::from_millis(rig.rtt_ms), Duration::ZERO));
    let listeners = (0..parties(rig.copies)).map(|_| TcpListener::bind(anywhere));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let direct = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
    let through_proxy = direct.iter().map(|&address| proxy.route(anywhere, address, Some(End(0)), End(1)));
    let through_proxy = through_proxy.collect::<Result<Vec<_>, _>>()?;
    let client = direct.len() - 1;
    let is_direct = |from, to| rig.rtt_ms == 0 || from == client || to == client;
    let probe = Probe {
        copies: rig.copies,
        dir: (!args.own_disks).then_some(dir),
        sync_delay: Duration::from_micros(args.sync_delay_us),
        address: &|from, to| if is_direct(from, to) { direct[to] } else { through_proxy[to] },
    };
    Ok(probe.play(listeners.into_iter().enumerate(), args.seconds)?.expect("the client is here"))
}

/// Copies are placed as a drill places them.
pub fn probe_across(args: &ProbeArgs, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let (machines, client) = (args.hosts.len(), parties(rig.copies) - 1);
    ensure!(matches!(rig.copies, 1 | 3 | 4), "a kernel has 1, 3 or 4 copies, not {}", rig.copies);
    ensure!(args.index < machines, "--index must be from 0 to {}", machines - 1);
    let machine_of = |party| if party == client { machines - 1 } else { party % machines };
    let resolve = |party: usize| {
        let host = &args.hosts[machine_of(party)];
        let found = (host.as_str(), args.first_port + party as u16).to_socket_addrs();
        let address = found.with_context(|| format!("cannot find {host}"))?.find(SocketAddr::is_ipv4);
        address.with_context(|| format!("{host} has no IPv4 address"))
    };
    let addresses = (0..=client).map(resolve).collect::<Result<Vec<_>>>()?;
    let is_one_box = addresses.iter().all(|address| address.ip().is_loopback());
    let listen = |party: usize| {
        let address = addresses[party];
        let bound = if is_one_box { address } else { (Ipv4Addr::UNSPECIFIED, address.port()).into() };
        Ok((party, TcpListener::bind(bound).with_context(|| format!("cannot listen on {bound}"))?))
    };
    let here = (0..=client).filter(|&party| machine_of(party) == args.index);
    let here = here.map(listen).collect::<Result<Vec<_>>>()?;
    std::fs::create_dir_all(&args.data).with_context(|| format!("cannot make {}", args.data.display()))?;
    let probe = Probe {
        copies: rig.copies,
        dir: Some(&args.data),
        sync_delay: Duration::ZERO,
        address: &|_, to| addresses[to],
    };
    probe.play(here, args.seconds)?.inspect(|waits| report_probe(waits, report));
    Ok(())
}
