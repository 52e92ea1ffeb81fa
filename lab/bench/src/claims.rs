//! One vat works on many entries of a map in each call. The figures are the whole process's CPU time for each entry,
//! until its checkpoints and merges have ended.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::together;

const IN_FLIGHT: usize = 32;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Entries of each kind.
    #[arg(long, default_value_t = 4_000_000)]
    entries: u64,
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// Entries in each call, in multiples of 64.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    batch: u64,
    /// Read and remove each entry by itself.
    #[arg(long)]
    singly: bool,
    #[arg(long, value_delimiter = ',', default_value = "random,dated,balances")]
    kinds: Vec<Kind>,
}

#[derive(clap::ValueEnum, Clone, Copy, PartialEq, Debug)]
enum Kind {
    Random,
    Dated,
    Balances,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 1).await?;
    let register = rig.roots(0..1).await?[0].make("register", ()).await?;
    let (count, singly) = (64 * args.batch, args.singly);
    let (entries, accounts) = (args.entries.next_multiple_of(count), args.accounts.next_multiple_of(count));
    // Each call is given its first number, and must give that answer.
    let mut measure = async |name: &str, method: &'static str, all: u64, answer, args: Arguments| {
        let (began_s, register) = (rig.cpu_s(0..1), register.clone());
        let call = move |first| {
            let (register, args) = (register.clone(), args(first));
            async move {
                let found: u64 = register.ask(method, args).await?;
                ensure!(found == answer, "`{method}` from {first} gave {found}");
                Ok(())
            }
        };
        together(IN_FLIGHT, (0..all).step_by(count as usize).map(call)).await?;
        let mut cpu_s = began_s;
        while rig.cpu_s(0..1) - std::mem::replace(&mut cpu_s, rig.cpu_s(0..1)) > 0.015 {
            sleep(Duration::from_millis(200)).await;
        }
        report.figure(&format!("{name}_cpu_us"), (cpu_s - began_s) * 1e6 / all as f64);
        anyhow::Ok(())
    };
    for &kind in &args.kinds {
        let claim = |is_dated| arguments(move |first| serde_json::json!([first, count, is_dated, singly]));
        let credit =
            |all: Option<u64>| arguments(move |first| serde_json::json!([first, count, all, singly]));
        match kind {
            Kind::Random => {
                measure("random_claim", "claim", entries, 0, claim(false)).await?;
                measure("random_repeat", "claim", (entries / 16).max(count), count, claim(false)).await?;
            }
            Kind::Dated => {
                measure("dated_claim", "claim", entries, 0, claim(true)).await?;
                let forget = arguments(move |_| serde_json::json!([entries, count, singly]));
                measure("dated_removal", "forget", entries, count, forget).await?;
            }
            Kind::Balances => {
                measure("opening", "credit", accounts, count, credit(None)).await?;
                measure("credit", "credit", entries, 0, credit(Some(accounts))).await?;
            }
        }
    }
    report.figure("peak_rss_mib", rig.peak_rss_mib(0..1));
    Ok(())
}

type Arguments = Box<dyn Fn(u64) -> serde_json::Value + Send>;

fn arguments(of_first: impl Fn(u64) -> serde_json::Value + Send + 'static) -> Arguments {
    Box::new(of_first)
}
