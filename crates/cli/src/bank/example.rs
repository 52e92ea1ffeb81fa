//! The payments example on a local network: a hub, three banks, and their directory, each on a kernel of its own.

use anyhow::Result;
use serde_json::json;
use vatkeep_client::{
    Ref,
    payments::{Alias, Bank, Hub, Reveal},
    settlement::{Escrow, Ledger, MandateTerms},
};
use vatkeep_local::Network;

const HUB_KERNEL: usize = 0;
/// A bank's name, and the aliases and names of its accounts from 1.
type Member = (&'static str, [(&'static str, &'static str); 2]);
/// Their kernels follow the hub's.
const BANKS: [Member; 3] = [
    ("north", [("ann", "Ann Archer"), ("acme", "Acme Ltd")]),
    ("south", [("bo", "Bo Baker"), ("shop", "Corner Shop")]),
    ("west", [("cy", "Cy Cooper"), ("gym", "West Gym")]),
];
pub const KERNELS: usize = BANKS.len() + 2;
const ACCOUNTS: u64 = 10;
const OPENING_BALANCE: i64 = 1_000_000;

/// Returns the shell's variables for its URLs. Installing it again moves no money.
pub async fn install(network: &Network) -> Result<String> {
    let deploy =
        async |kernel, vat, module, args| anyhow::Ok(Ref(network.deploy(kernel, vat, module, args).await?));
    let address = |kernel: usize, vat: &str| format!("{}/{vat}", network.id(kernel));
    let export = |name: &str, kernel: usize, target: Ref| {
        format!(
            "export {}={}\n",
            name.to_uppercase(),
            target.url(format_args!("http://{}", network.addresses(kernel).client))
        )
    };
    let (escrow, _) = tokio::try_join!(
        deploy(HUB_KERNEL, "escrow", vatkeep_vats::ESCROW, json!([])),
        deploy(KERNELS - 1, "directory", vatkeep_vats::DIRECTORY, json!([])),
    )?;
    let (escrow, directory) = (Escrow(network.client(HUB_KERNEL), escrow), address(KERNELS - 1, "directory"));
    escrow.recovering().enrol(&directory, None).await?;
    let hub = Hub(
        network.client(HUB_KERNEL),
        deploy(HUB_KERNEL, "hub", vatkeep_vats::HUB, json!([escrow.1])).await?,
    );

    let member = async |(kernel, (name, holders)): (usize, Member)| {
        let ledger = Ledger(
            network.client(kernel),
            deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!(["EUR"])).await?,
        );
        let bank = Bank(
            network.client(kernel),
            deploy(kernel, "bank", vatkeep_vats::BANK, json!([ledger.1])).await?,
        );
        // Accounts are opened last, so one that has them has been set up, and keeps what its user has changed since.
        if ledger.balance(1).await.is_err() {
            ledger.recovering().enrol(&directory, None).await?;
            let terms = MandateTerms {
                debit: vec![(0, u64::MAX)],
                credit: None,
                limit: ACCOUNTS * OPENING_BALANCE as u64,
            };
            let mandate =
                network.introduce(kernel, ledger.mandate("hub", &terms).await?.0, HUB_KERNEL).await?;
            escrow.connect(name, Ref(mandate)).await?;
            hub.admit(name, &address(kernel, "bank")).await?;
            bank.join(&address(HUB_KERNEL, "hub")).await?;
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
        anyhow::Ok(export(name, kernel, bank.1) + &export(&format!("{name}_ledger"), kernel, ledger.1))
    };
    let members = futures::future::try_join_all((HUB_KERNEL + 1..).zip(BANKS).map(member)).await?;
    Ok(export("hub", HUB_KERNEL, hub.1) + &export("escrow", HUB_KERNEL, escrow.1) + &members.concat())
}
