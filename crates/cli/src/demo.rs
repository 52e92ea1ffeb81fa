//! `demo`: three kernel processes settle escrows through a crash and a cut link. A fourth has their directory.
//!
//! Every line that it prints is measured, and the checks use only what clients and operators can ask for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};
use vatkeep_client::Client;
use vatkeep_local::{Network, Options, Program};
use vatkeep_proxy::{End, Proxy};

use crate::example::{ACCOUNTS, BANKS, DIRECTORY_KERNEL, ESCROW_KERNEL, Example, KERNELS, OPENING_BALANCE};
use crate::output::say;
use crate::{Exit, shutdown};

const CLIENTS: usize = 32;
const OUTAGE: Duration = Duration::from_millis(1500);
/// How many settlements must end between one event and the next.
const BETWEEN_EVENTS: usize = 500;
const PATIENCE: Duration = Duration::from_secs(120);

/// A settlement, as its client saw it.
struct Seen {
    id: String,
    /// The account at each bank, and what it receives.
    legs: [(u64, i64); 2],
    status: Status,
}

#[derive(Deserialize, PartialEq)]
struct Status {
    outcome: String,
    applied: bool,
}

pub async fn run() -> Result<Exit> {
    let stop = shutdown()?;
    let network = Network::create(Options::new(Program::this("run")?, KERNELS))?;
    let outcome = tokio::select! {
        outcome = timeout(PATIENCE, show(&network)) => outcome.context("the demo is stuck").flatten(),
        () = stop => return Ok(Exit::Failure),
    };
    if !matches!(outcome, Ok(Exit::Success)) {
        network.slots().into_iter().for_each(|slot| eprintln!("{slot} logged:\n{}", network.log_tail(slot)));
    }
    outcome
}

async fn show(network: &Network) -> Result<Exit> {
    let [crashed, cut_off] = BANKS;
    let end = |kernel: usize| End(kernel as u32);
    let proxy = Proxy::start(1)?;
    for (from, to) in [(ESCROW_KERNEL, cut_off), (cut_off, ESCROW_KERNEL)] {
        let listen = network.spare_address()?;
        network.route(from, to, proxy.route(listen, network.addresses(to).peer, Some(end(from)), end(to))?);
    }
    network.start_all().await?;
    let example = Example::install(network).await?;
    say!(
        "Started four kernel processes: an escrow on k{ESCROW_KERNEL}, ledgers on k{crashed} and k{cut_off}, and their directory on k{DIRECTORY_KERNEL}."
    )?;
    say!("{CLIENTS} clients are moving money between the two ledgers.\n")?;

    let load = Load::default();
    let faults = async {
        let began = Instant::now();
        let tell = |what: String| say!("  {:4.1} s  {what}", began.elapsed().as_secs_f64());
        load.make_progress().await;
        network.kill(crashed);
        tell(format!("killed k{crashed} with SIGKILL, {} settlements in flight", load.open()))?;
        sleep(OUTAGE).await;
        network.start(crashed)?;
        tell(format!("restarted k{crashed} on its own disk"))?;
        load.make_progress().await;
        let cut = proxy.cut(end(ESCROW_KERNEL), end(cut_off));
        tell(format!("cut the link k{ESCROW_KERNEL}-k{cut_off}, {} settlements in flight", load.open()))?;
        sleep(OUTAGE).await;
        let peers = network.admin(ESCROW_KERNEL).peers().await?;
        let waiting: u64 = peers.iter().map(|peer| peer.outbox_entries).sum();
        drop(cut);
        tell(format!("healed the link, with {waiting} messages saved in k{ESCROW_KERNEL}'s outbox"))?;
        load.make_progress().await;
        load.stop.store(true, Relaxed);
        Ok(())
    };
    let client = network.client(ESCROW_KERNEL);
    let clients = try_join_all((0..CLIENTS).map(|_| load.settle(&client, &example)));
    let (seen, ()) = tokio::try_join!(clients, faults)?;
    let seen: Vec<Seen> = seen.into_iter().flatten().collect();

    say!("")?;
    let checks = [
        ended_once(&client, &example, &seen).await,
        money_adds_up(network, &example, &seen).await,
        tables_agree(network).await,
    ];
    for check in &checks {
        match check {
            Ok(finding) => say!("ok      {finding}")?,
            Err(error) => say!("FAILED  {error:#}")?,
        }
    }
    Ok(if checks.iter().all(Result::is_ok) { Exit::Success } else { Exit::Failure })
}

#[derive(Default)]
struct Load {
    begun: AtomicUsize,
    ended: AtomicUsize,
    stop: AtomicBool,
}

impl Load {
    fn open(&self) -> usize {
        self.begun.load(Relaxed) - self.ended.load(Relaxed)
    }

    async fn make_progress(&self) {
        let goal = self.ended.load(Relaxed) + BETWEEN_EVENTS;
        while self.ended.load(Relaxed) < goal {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// One client: a settlement after another, one in twenty for more than any account holds.
    async fn settle(&self, client: &Client, example: &Example) -> Result<Vec<Seen>> {
        let mut seen = Vec::new();
        while !self.stop.load(Relaxed) {
            let number = self.begun.fetch_add(1, Relaxed);
            let size = if number % 20 == 19 {
                2 * ACCOUNTS as i64 * OPENING_BALANCE + 1
            } else {
                fastrand::i64(1..=1000)
            };
            let amount = if fastrand::bool() { size } else { -size };
            let legs = [amount, -amount].map(|amount| (fastrand::u64(1..=ACCOUNTS), amount));
            let id = format!("demo-{number}");
            let leg = |bank: usize| json!({ "ledger": example.tellers[bank], "account": legs[bank].0, "amount": legs[bank].1 });
            let settlement = json!({ "id": id, "legs": [leg(0), leg(1)] });
            let status = client.call_with_key(example.escrow, "settle", &(settlement,), &id).await?;
            self.ended.fetch_add(1, Relaxed);
            seen.push(Seen { id, legs, status });
        }
        Ok(seen)
    }
}

fn committed(seen: &[Seen]) -> impl Iterator<Item = &Seen> {
    seen.iter().filter(|it| it.status.outcome == "committed")
}

async fn ended_once(client: &Client, example: &Example, seen: &[Seen]) -> Result<String> {
    for some in seen.chunks(256) {
        let ask = async |it: &Seen| client.call::<Status>(example.escrow, "status", &(&it.id,)).await;
        for (it, recorded) in some.iter().zip(try_join_all(some.iter().map(ask)).await?) {
            let due = if it.legs[0].1.abs() > OPENING_BALANCE { "refunded" } else { "committed" };
            ensure!(
                it.status.outcome == due,
                "{} was {}, but should have been {due}",
                it.id,
                it.status.outcome
            );
            ensure!(it.status.applied, "{} was not applied by every ledger", it.id);
            ensure!(recorded == it.status, "the escrow now says that {} was {}", it.id, recorded.outcome);
        }
    }
    let (all, committed) = (seen.len(), committed(seen).count());
    Ok(format!(
        "All {all} settlements ended once: {committed} committed, {} refunded for lack of funds.",
        all - committed
    ))
}

async fn money_adds_up(network: &Network, example: &Example, seen: &[Seen]) -> Result<String> {
    #[derive(Deserialize)]
    struct Balance {
        balance: i64,
        held: i64,
        incoming: i64,
    }
    let mut total = 0;
    for (bank, kernel) in BANKS.into_iter().enumerate() {
        let mut expected: BTreeMap<u64, i64> =
            (1..=ACCOUNTS).map(|account| (account, OPENING_BALANCE)).collect();
        committed(seen).for_each(|it| *expected.entry(it.legs[bank].0).or_default() += it.legs[bank].1);
        let client = network.client(kernel);
        for (account, expected) in expected {
            let Balance { balance, held, incoming } =
                client.call(example.ledgers[bank], "balance", &(account,)).await?;
            ensure!(balance == expected, "account {account} on k{kernel} has {balance}, not {expected}");
            ensure!(held == 0 && incoming == 0, "account {account} on k{kernel} still has a hold");
            total += balance;
        }
    }
    let opening = 2 * ACCOUNTS as i64 * OPENING_BALANCE;
    ensure!(total == opening, "the ledgers hold {total}, not {opening}");
    Ok(format!("The money adds up: {total} before and after, every balance exact, nothing left on hold."))
}

async fn tables_agree(network: &Network) -> Result<String> {
    let mut compared = 0;
    for kernel in 0..network.kernels() {
        while network.status(kernel).await?.outbox_entries > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }
    for kernel in 0..network.kernels() {
        let report = network.admin(kernel).audit(None, true).await?;
        ensure!(report.difference_count == 0, "k{kernel}'s audit found: {}", report.differences.join("; "));
        compared += report.entries_compared;
    }
    Ok(format!(
        "The tables agree: {compared} entries compared between kernels, and every outbox has drained."
    ))
}
