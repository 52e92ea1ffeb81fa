//! A file of accounts and aliases, through the command that users run.

use std::fmt::Write;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::bank::Scheme;
use crate::payroll::Commands;
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::s_since;

/// The hub's is the first, and the directory's the last.
const BANKS_KERNEL: usize = 1;
const KERNELS: usize = 4;
const CHECKED_ROWS: usize = 200;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..1_000_000_000))]
    rows: u64,
    #[command(flatten)]
    commands: Commands,
}

/// Its balance, alias and name. Telephone numbers come in no order, and no two are the same.
fn row_of(account: u64) -> (u64, String, String) {
    let number = account * 387_420_489 % 1_000_000_000;
    (number % 1_000_000, format!("+447{number:09}"), format!("Holder Number{account}"))
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, KERNELS).await?;
    let scheme = Scheme::open(&rig, 1, 1).await?;
    let (path, mut file) =
        (rig.network.root().join("accounts.csv"), "account,balance,alias,name\n".to_owned());
    for account in 1..=args.rows {
        let (cents, alias, name) = row_of(account);
        writeln!(file, "{account},{}.{:02},{alias},{name}", cents / 100, cents % 100)?;
    }
    std::fs::write(&path, file)?;
    let ledger = args.commands.url(&rig, BANKS_KERNEL, "ledger").await?;
    let bank = args.commands.url(&rig, BANKS_KERNEL, "bank").await?;
    rig.quiet(0..KERNELS).await?;

    let (start, own) = (Instant::now(), BANKS_KERNEL..BANKS_KERNEL + 1);
    let (cpu_s, banks_cpu_s) = (rig.cpu_s(0..KERNELS), rig.cpu_s(own.clone()));
    let told = args.commands.send_file(["load", &ledger], &path, &["--bank", &bank])?;
    ensure!(told["loaded"] == args.rows, "the command said {told}");
    report.figure("load_s", s_since(start));
    report.at_least("rows_per_s", args.rows as f64 / s_since(start), 50_000.0);
    report.figure("cpu_us_per_row", 1e6 * (rig.cpu_s(0..KERNELS) - cpu_s) / args.rows as f64);
    report.figure("banks_cpu_us_per_row", 1e6 * (rig.cpu_s(own) - banks_cpu_s) / args.rows as f64);

    for account in (1..=args.rows).rev().step_by((args.rows as usize).div_ceil(CHECKED_ROWS)) {
        let (cents, alias, name) = row_of(account);
        let funds: Value = scheme.ledger(0).call("balance", (account,)).await?;
        let checked: Value = scheme.banks[1].call("check_payee", (format!("{alias}@bank0"), name)).await?;
        let is_right = funds["balance"] == cents && checked == json!({"result": "match"});
        ensure!(is_right, "account {account} has {funds}, and its alias {checked}");
    }
    rig.stop().await
}
