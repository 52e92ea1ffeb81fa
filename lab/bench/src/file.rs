//! A file of payments, through the very escrow and ledgers that instant payments are using.

use std::time::Instant;

use anyhow::Result;

use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::s_since;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    items: u32,
    /// Items in each call that submits it.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    part_items: u32,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 1 + bystanders::KERNELS).await?;
    let mut bystanders = Bystanders::start(&args.bystanders, &rig).await?;
    let start = Instant::now();
    bystanders.bank.pay_file(args.items as usize, args.part_items as usize).await?;
    report.at_least("items_per_s", f64::from(args.items) / s_since(start), 20_000.0);
    bystanders.watched("file", start);
    bystanders.finish(report).await?;
    rig.check_tables().await?;
    rig.stop().await
}
