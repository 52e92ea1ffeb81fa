//! `vatkeep-lab`: everything that tests or measures Vatkeep, and that the shipped program leaves out.

mod proxy;

use std::process::ExitCode;

use clap::Parser;
use vatkeep_node::{LevelFilter, Log};

/// The same as `vatkeep`'s, so that the lab's kernels measure what is shipped.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Tests and measures Vatkeep.
#[derive(Parser)]
#[command(name = "vatkeep-lab", version)]
enum Command {
    /// Run a workload file against real kernels, and check what happened.
    Drill(vatkeep_drill::Args),
    /// Judge saved histories of drills again.
    Check(vatkeep_drill::CheckArgs),
    /// Run the deterministic simulator.
    Sim(vatkeep_sim::Args),
    /// Run a benchmark on real kernels.
    Bench(vatkeep_bench::Args),
    /// Forward one TCP port, with delays, cuts, resets and split frames.
    Proxy(proxy::Args),
    /// Run a kernel as `vatkeep run` does, on a disk that can be made to fail. Drills start these.
    Kernel(vatkeep_faulty::Args),
    /// Become a program that has the usual priority.
    #[command(hide = true)]
    AsBefore(vatkeep_rig::AsBefore),
}

fn main() -> ExitCode {
    vatkeep_node::compile_in_children();
    let done = |()| ExitCode::SUCCESS;
    let command = Command::parse();
    if matches!(command, Command::Drill(_) | Command::Bench(_)) {
        // The clients, proxies and probes would suffer there just as kernels do.
        vatkeep_node::avoid_interrupted_core();
    }
    let result = match command {
        Command::Drill(args) => vatkeep_drill::run(args),
        Command::Check(args) => vatkeep_drill::check(args),
        Command::Sim(args) => vatkeep_sim::run(args).map(done),
        Command::Bench(args) => vatkeep_bench::run(args),
        Command::Proxy(args) => proxy::run(args).map(done),
        Command::AsBefore(args) => args.run().map(done),
        Command::Kernel(args) => Log::start(LevelFilter::INFO)
            .map_err(Into::into)
            .and_then(|_log| vatkeep_faulty::run(args))
            .map(done),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
