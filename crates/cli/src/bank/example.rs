//! The payments example on a local network: hubs, three banks, and their directory, each on a kernel of its own.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use vatkeep_client::{
    payments::{Alias, Bank, Reveal},
    settlement::Ledger,
};
use vatkeep_local::Network;

use crate::operator::{Global, Operator};

/// A bank's name, and the aliases and names of its accounts from 1.
type Member = (&'static str, [(&'static str, &'static str); 2]);
/// Their kernels follow the first hub's. Then come the directory's, and the other hubs'.
const BANKS: [Member; 3] = [
    ("north", [("ann", "Ann Archer"), ("acme", "Acme Ltd")]),
    ("south", [("bo", "Bo Baker"), ("shop", "Corner Shop")]),
    ("west", [("cy", "Cy Cooper"), ("gym", "West Gym")]),
];
const DIRECTORY_KERNEL: usize = BANKS.len() + 1;
/// With one hub.
pub const KERNELS: usize = DIRECTORY_KERNEL + 1;
const ACCOUNTS: u64 = 10;
const OPENING_BALANCE: i64 = 1_000_000;
/// Each hub waits for the others' vats, and a change of leader may cut a run short.
const MOST_RUNS: usize = 4;

fn hub_kernels(network: &Network) -> Vec<usize> {
    std::iter::once(0).chain(KERNELS..network.kernels()).collect()
}

fn network_file(hubs: &[usize]) -> Result<String> {
    let mut text = format!(
        "version = 1\n\n[[vat]]\nkernel = \"k{DIRECTORY_KERNEL}\"\nname = \"directory\"\nmodule = \"example:directory\"\n"
    );
    for hub in hubs {
        write!(text, "\n[[hub]]\nkernel = \"k{hub}\"\n")?;
    }
    for ((kernel, (name, _)), hub) in (1..).zip(BANKS).zip(hubs.iter().cycle()) {
        let limit = ACCOUNTS * OPENING_BALANCE as u64;
        write!(text, "\n[[bank]]\nkernel = \"k{kernel}\"\nname = \"{name}\"\ncurrency = \"EUR\"\n")?;
        write!(text, "hub = \"k{hub}\"\nlimit = {limit}\n")?;
    }
    Ok(text)
}

async fn apply(network: &Network, global: &Global, file: &Path, kernels: &[usize]) -> Result<()> {
    let mut waiting = Vec::new();
    for _ in 0..MOST_RUNS {
        let at = async |&kernel: &usize| {
            let operator = Operator::at(&network.dir(network.ready(kernel).await?), global)?;
            crate::network::apply(file, &operator).await
        };
        waiting = try_join_all(kernels.iter().map(at)).await?.concat();
        if waiting.is_empty() {
            return Ok(());
        }
    }
    bail!("{} is still waiting: {}", file.display(), waiting.join(" "))
}

/// Writes the network file, applies it, and opens the accounts. One that was cut short may be repeated.
pub async fn install(network: &Network, global: &Global) -> Result<()> {
    let (file, hubs) = (network.root().join("network.toml"), hub_kernels(network));
    vatkeep_node::files::write_file(&file, network_file(&hubs)?.as_bytes(), 0o644)?;
    for kernels in [&[DIRECTORY_KERNEL][..], &hubs, &Vec::from_iter(1..=BANKS.len())] {
        apply(network, global, &file, kernels).await?;
    }
    let open = async |(kernel, (_, holders)): (usize, Member)| {
        let ledger = Ledger(network.client(kernel), root(network, kernel, "ledger").await?);
        let bank = Bank(network.client(kernel), root(network, kernel, "bank").await?);
        // Accounts are opened last, so one that has them keeps what its user has changed since.
        if ledger.balance(1).await.is_err() {
            let alias = |(account, (alias, name)): (u64, (&str, &str))| Alias {
                alias: alias.into(),
                account,
                name: name.into(),
                reveal: Reveal::default(),
                moved_from: None,
            };
            bank.set_aliases(&Vec::from_iter((1..).zip(holders).map(alias))).await?;
            ledger.open_accounts(1, ACCOUNTS, OPENING_BALANCE).await?;
        }
        anyhow::Ok(())
    };
    try_join_all((1..).zip(BANKS).map(open)).await.map(drop)
}

async fn root(network: &Network, kernel: usize, vat: &str) -> Result<vatkeep_client::Ref> {
    network.ask_leader(kernel, |leader| async move { leader.root(vat).await }).await
}

/// The shell's variables for its URLs.
pub async fn variables(network: &Network) -> Result<String> {
    let mut roots = Vec::new();
    for (number, kernel) in (1..).zip(hub_kernels(network)) {
        let suffix = if number == 1 { String::new() } else { format!("_{number}") };
        roots.extend(["hub", "escrow"].map(|vat| (format!("{vat}{suffix}"), kernel, vat)));
    }
    for (kernel, (name, _)) in (1..).zip(BANKS) {
        roots.extend([(name.to_owned(), kernel, "bank"), (format!("{name}_ledger"), kernel, "ledger")]);
    }
    let mut text = String::new();
    for (name, kernel, vat) in roots {
        let address = network.addresses(kernel).client;
        let url = root(network, kernel, vat).await?.url(format_args!("http://{address}"));
        writeln!(text, "export {}={url}", name.to_uppercase())?;
    }
    Ok(text)
}
