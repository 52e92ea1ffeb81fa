//! A payroll by alias, through the command that users run, beside instant payments between the same banks.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::bank::Scheme;
use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::s_since;

/// The hub's is the first.
const PAYERS_KERNEL: usize = 1;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    rows: u64,
    /// The rows go to each in turn, the payer's included, and their accounts have the same numbers.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    banks: u16,
    #[command(flatten)]
    commands: Commands,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

#[derive(clap::Args, Debug)]
pub struct Commands {
    /// The `vatkeep` program that sends the file. By default that beside this one.
    #[arg(long, value_name = "FILE")]
    command: Option<PathBuf>,
}

impl Commands {
    fn output(&self, fill: impl FnOnce(&mut Command) -> &mut Command) -> Result<Vec<u8>> {
        let program = self.command.clone().unwrap_or(std::env::current_exe()?.with_file_name("vatkeep"));
        let output = tokio::task::block_in_place(|| fill(&mut Command::new(&program)).output());
        let output = output.context(program.display().to_string())?;
        let said = |bytes: &[u8]| String::from_iter(String::from_utf8_lossy(bytes).chars().take(1000));
        ensure!(
            output.status.success(),
            "the command failed: {}{}",
            said(&output.stdout),
            said(&output.stderr)
        );
        Ok(output.stdout)
    }

    /// Calls by a URL are not in the record of actions.
    pub async fn url(&self, rig: &Rig, kernel: usize, vat: &str) -> Result<String> {
        let dir = rig.network.dir(rig.network.ready(kernel).await?);
        Ok(String::from_utf8(self.output(|it| it.arg("--dir").arg(dir).args(["vat", "url", vat]))?)?
            .trim()
            .to_owned())
    }

    /// Returns the command's report.
    pub fn send_file(
        &self,
        verb_and_url: [&str; 2],
        file: &Path,
        options: &[&str],
    ) -> Result<serde_json::Value> {
        let report =
            self.output(|it| it.arg("--json").args(verb_and_url).arg(file).args(options).arg("--yes"))?;
        Ok(serde_json::from_slice(&report)?)
    }
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let all = 0..usize::from(args.banks) + 2;
    let rig = Rig::start(rig, all.end).await?;
    let scheme = Scheme::open(&rig, 1, args.rows.div_ceil(args.banks.into()) + 1).await?;
    let (path, (file, deals)) = (rig.network.root().join("wages.csv"), scheme.draw_payroll(args.rows));
    std::fs::write(&path, file)?;
    let url = args.commands.url(&rig, PAYERS_KERNEL, "bank").await?;
    let send = |paid_now: u64| {
        let told =
            args.commands.send_file(["payroll", &url], &path, &["--account", "0", "--id", "wages-march"])?;
        ensure!(told["paid"] == args.rows && told["paid_now"] == paid_now, "the command said {told}");
        Ok(())
    };
    rig.quiet(all.clone()).await?;

    let mut bystanders = Bystanders::start_by_name(&args.bystanders, &rig, scheme.clone()).await?;
    let payer = PAYERS_KERNEL..PAYERS_KERNEL + 1;
    let (start, cpu_s, payers_cpu_s) = (Instant::now(), rig.cpu_s(all.clone()), rig.cpu_s(payer.clone()));
    send(args.rows)?;
    report.figure("payroll_s", s_since(start));
    report.at_least("rows_per_s", args.rows as f64 / s_since(start), 10_000.0);
    report.figure("cpu_us_per_row", 1e6 * (rig.cpu_s(all) - cpu_s) / args.rows as f64);
    report.figure("payers_cpu_us_per_row", 1e6 * (rig.cpu_s(payer) - payers_cpu_s) / args.rows as f64);
    bystanders.watched("payroll", start);
    bystanders.gap().await;

    let start = Instant::now();
    send(0)?;
    report.figure("second_sending_s", s_since(start));
    deals.iter().for_each(|deal| scheme.books.expect(deal));
    bystanders.finish(report).await?;
    rig.check_tables().await?;
    rig.stop().await
}
