//! A member's ledger goes back to a backup that lacks its last settlements, and then a second escrow does. Bystanders
//! settle meanwhile through the hub's escrow, which gives that ledger its book, and at the ledgers that report to the second.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use vatkeep_client::node::NodeCommand;
use vatkeep_node::Dir;
use vatkeep_rig::examples::{Decision, Recovery, Status, for_each_row};

use crate::bank::{Bank, Draw};
use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::{s_since, until};

const HUB: usize = 0;
const SECOND_ESCROW: usize = 1;
/// The kernel of the first of three ledgers. Bystanders use the other two.
const MEMBER: usize = 2;
const DIRECTORY: usize = 5;
const WINDOW: u64 = 500;
const PROMISED_S: f64 = 10.0;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How many each of the two loses.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    settlements: u64,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, DIRECTORY + 1).await?;
    let address: String =
        rig.deploy(DIRECTORY, "directory", vatkeep_vats::DIRECTORY).await?.ask("address", ()).await?;
    let bank = Bank::open(&rig, HUB..MEMBER, MEMBER..DIRECTORY, 10_000, 0).await?;
    for party in bank.parties() {
        party.call::<()>("enrol", (&address,)).await?;
    }
    bank.settle_many(args.settlements.div_ceil(10), WINDOW).await?;
    let beside: Draw = |bank, rng| bank.draw_among(rng, 1, HUB, 1..3);
    let mut bystanders = Bystanders::start_at(&args.bystanders, &rig, bank.clone(), beside).await?;
    let losses: [(_, _, Draw); 2] = [
        ("ledger", MEMBER, |bank, rng| bank.draw_among(rng, 1, HUB, 0..2)),
        ("escrow", SECOND_ESCROW, |bank, rng| bank.draw_among(rng, 1, SECOND_ESCROW, 0..3)),
    ];
    let mut longest_s = 0.0_f64;
    for (role, kernel, draw) in losses {
        let party = bank.parties().find(|party| party.kernel == kernel).context("each has a party")?;
        let backup = rig.network.root().join(format!("{role}.backup"));
        rig.admin(kernel).await?.node(NodeCommand::Backup { to: backup.clone() }).await?;
        bank.settle_drawn(args.settlements, WINDOW, draw).await?;
        rig.slots(kernel).try_for_each(|slot| rig.network.wipe(slot))?;
        tokio::task::block_in_place(|| vatkeep_node::restore(&Dir::new(rig.network.dir(kernel)), &backup))?;
        rig.network.new_incarnation(kernel)?;
        bystanders.gap().await;

        let start = Instant::now();
        rig.network.start_all().await?;
        let client = rig.network.client(kernel);
        until("it has recovered", async || Ok(Recovery::of(&client, party.url).await?.is_over())).await?;
        longest_s = longest_s.max(s_since(start));
        report.figure(&format!("{role}_reopened_s"), s_since(start));
        bystanders.watched(role, start);
        let Recovery { fetched, .. } = Recovery::of(&client, party.url).await?;
        ensure!(fetched == args.settlements, "the {role} says that it fetched {fetched} settlements");
    }
    report.at_most("reopened_s", longest_s, PROMISED_S);
    bank.settle_many(WINDOW, WINDOW).await?;
    bystanders.finish(report).await?;
    let mut listed = 0;
    for escrow in bank.parties().take(MEMBER) {
        let check = |status: Status| {
            ensure!(status.ended_as(Decision::Committed), "an escrow lists {status:?}");
            Ok(())
        };
        listed += for_each_row(&escrow.client, escrow.url, "settlements", ().into(), check).await?;
    }
    ensure!(listed == bank.swaps(), "the escrows list {listed} of {} settlements", bank.swaps());
    rig.check_tables().await?;
    rig.stop().await
}
