//! `vatkeep-lab bench`: benchmarks on real kernel processes, with default settings, through the public interfaces.
//!
//! Each checks every answer and fails on a wrong one. A figure that misses its target is reported as a miss, and
//! is not a failure, so small sizes of the same benchmarks serve as tests on any machine.

mod aged;
mod apart;
mod archive;
mod backlog;
mod bank;
mod bystanders;
mod claims;
mod commit;
mod cycles;
mod door;
mod drops;
mod failover;
mod features;
mod file;
mod flow;
mod hog;
mod hub;
mod iso20022;
mod load;
mod members;
mod overload;
mod pair;
mod pay;
mod payroll;
mod peers;
mod plant;
mod protocols;
mod recover;
mod refill;
mod report;
mod rig;
mod rounds;
mod settle;
mod storm;
mod typescript;
mod upkeep;
mod waiters;

use std::process::ExitCode;

use anyhow::Result;
use vatkeep_rig::waits;

use crate::report::Report;

/// Measures real kernels, and checks every answer.
#[derive(clap::Args, Debug)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// End with one line of JSON that holds every figure.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    rig: rig::Args,
}

#[derive(clap::Subcommand, Debug)]
enum Benchmark {
    /// Awaited vat-to-vat calls between two kernels.
    Pair(pair::Args),
    /// Swaps through the client interface: alone, at saturation and beyond it.
    Settle(settle::Args),
    /// Calls in the shape of a swap, to a vat that does nothing: what their way in and out costs.
    Door(door::Args),
    /// Two and five times saturation, from clients that repeat and never back off.
    Overload(overload::Args),
    /// A swap's wait and cost by each protocol, alone and under load.
    Protocols(protocols::Args),
    /// Payments by name between banks, through one hub: at saturation and alone.
    Pay(pay::Args),
    /// Payments between two cores in ISO 20022, through one worker at each bank.
    #[command(name = "iso20022")]
    Iso20022(iso20022::Args),
    /// Swaps at a steady rate with `--rtt-ms` between copies too, beside a bare probe of the same rounds and hops.
    Rounds(rounds::Args),
    /// That probe alone, across machines. Start it on each of them within a minute.
    Probe(rounds::ProbeArgs),
    /// Swaps with random IDs on a store ten times the size of its memory.
    Aged(aged::Args),
    /// The lag and cost of continuous backup, and the speed of backups, restores and refills.
    Archive(archive::Args),
    /// How fast a busy ledger's copy is refilled, and what that costs its payments.
    Refill(refill::Args),
    /// What it costs to claim an ID, to forget one, and to change a balance, in batches.
    Claims(claims::Args),
    /// Group commit on a fast and a slow disk, and outputs across power losses.
    Commit(commit::Args),
    /// Millions of awaited calls behind a cut.
    Backlog(backlog::Args),
    /// More callers than there are places wait for one ledger, beside bystanders.
    Waiters(waiters::Args),
    /// A hub whose peers all reconnect, are audited and start again.
    Storm(storm::Args),
    /// The fastest rate of settlements that a full-size hub holds.
    Hub(hub::Args),
    /// The longest waits when a busy leader is killed, silenced or loses its disk.
    Failover(failover::Args),
    /// The longest wait when a leader with a thousand peers is killed.
    Peers(peers::Args),
    /// A ledger and then an escrow lose their last settlements, and get them back beside bystanders.
    Recover(recover::Args),
    /// How soon signed changes of membership are in force at 1,000 kernels, beside payments.
    Members(members::Args),
    /// A file of payments, beside instant ones.
    File(file::Args),
    /// `vatkeep payroll`, beside instant payments from the same bank.
    Payroll(payroll::Args),
    /// `vatkeep load`, of accounts with their own balances and aliases.
    Load(load::Args),
    /// Garbage cycles across kernels, beside live ones.
    Cycles(cycles::Args),
    /// A steady stream of dropped references on one pair.
    Drops(drops::Args),
    /// Swaps beside a vat that walks a large table until it is stopped.
    Hog(hog::Args),
    /// TypeScript vats: awaited calls, many modules, deploys and a backlog.
    Typescript(typescript::Args),
    /// Each feature, small and large.
    Features(features::Args),
}

/// Kernels run as `kernel DIR` subcommands of the running program.
pub fn run(args: Args) -> Result<ExitCode> {
    // The kernels need the other cores, and a load that is spread over idle threads spends its time in waking them.
    let is_saturating =
        matches!(args.benchmark, Benchmark::Settle(_) | Benchmark::Door(_) | Benchmark::Pay(_));
    let threads =
        if is_saturating { (std::thread::available_parallelism()?.get() / 4).clamp(1, 4) } else { 4 };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let mut report = Report::default();
    let (rig, out) = (&args.rig, &mut report);
    let outcome = runtime.block_on(async {
        match &args.benchmark {
            Benchmark::Pair(args) => pair::run(args, rig, out).await,
            Benchmark::Settle(args) => settle::run(args, rig, out).await,
            Benchmark::Door(args) => door::run(args, rig, out).await,
            Benchmark::Overload(args) => overload::run(args, rig, out).await,
            Benchmark::Rounds(args) => rounds::run(args, rig, out).await,
            Benchmark::Probe(args) => tokio::task::block_in_place(|| rounds::probe_across(args, rig, out)),
            Benchmark::Protocols(args) => protocols::run(args, rig, out).await,
            Benchmark::Iso20022(args) => iso20022::run(args, rig, out).await,
            Benchmark::Pay(args) => pay::run(args, rig, out).await,
            Benchmark::Load(args) => load::run(args, rig, out).await,
            Benchmark::Payroll(args) => payroll::run(args, rig, out).await,
            Benchmark::Refill(args) => refill::run(args, rig, out).await,
            Benchmark::Aged(args) => aged::run(args, rig, out).await,
            Benchmark::Archive(args) => archive::run(args, rig, out).await,
            Benchmark::Claims(args) => claims::run(args, rig, out).await,
            Benchmark::Commit(args) => commit::run(args, rig, out).await,
            Benchmark::Backlog(args) => backlog::run(args, rig, out).await,
            Benchmark::Waiters(args) => waiters::run(args, rig, out).await,
            Benchmark::Storm(args) => storm::run(args, rig, out).await,
            // A drill has runtimes of its own.
            Benchmark::Hub(args) => tokio::task::block_in_place(|| hub::run(args, rig, out)),
            Benchmark::Failover(args) => failover::run(args, rig, out).await,
            Benchmark::Peers(args) => peers::run(args, rig, out).await,
            Benchmark::Recover(args) => recover::run(args, rig, out).await,
            Benchmark::Members(args) => members::run(args, rig, out).await,
            Benchmark::File(args) => file::run(args, rig, out).await,
            Benchmark::Cycles(args) => cycles::run(args, rig, out).await,
            Benchmark::Drops(args) => drops::run(args, rig, out).await,
            Benchmark::Hog(args) => hog::run(args, rig, out).await,
            Benchmark::Typescript(args) => typescript::run(args, rig, out).await,
            Benchmark::Features(args) => features::run(args, rig, out).await,
        }
    });
    let code = if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    report.finish(outcome, args.json);
    Ok(code)
}
