//! The settlement example on a local network: an escrow on one kernel, a ledger on each of two others, and their directory on a fourth.

use anyhow::{Result, ensure};
use serde_json::json;
use vatkeep_client::Ref;
use vatkeep_local::Network;

pub const ESCROW_KERNEL: usize = 0;
pub const BANKS: [usize; 2] = [1, 2];
pub const DIRECTORY_KERNEL: usize = 3;
pub const KERNELS: usize = 4;
pub const TOO_FEW: &str = "the example needs four kernels, so that its directory has one of its own";
/// Each ledger has accounts from 1 to this.
pub const ACCOUNTS: u64 = 10;
pub const OPENING_BALANCE: i64 = 1_000_000;

pub struct Example {
    /// The escrow's root.
    pub escrow: Ref,
    /// Each ledger's root, at its own kernel.
    pub ledgers: [Ref; 2],
    /// The escrow's teller for each ledger.
    pub tellers: [Ref; 2],
}

impl Example {
    /// Installing it again moves no money.
    pub async fn install(network: &Network) -> Result<Self> {
        ensure!(network.kernels() >= KERNELS, "{TOO_FEW}");
        let escrow = Ref(network.deploy(ESCROW_KERNEL, "escrow", vatkeep_vats::ESCROW, json!([])).await?);
        network.deploy(DIRECTORY_KERNEL, "directory", vatkeep_vats::DIRECTORY, json!([])).await?;
        let directory = &(format!("{}/directory", network.id(DIRECTORY_KERNEL)),);
        network.client(ESCROW_KERNEL).call::<()>(escrow, "enrol", directory).await?;
        let bank = async |kernel: usize, name: &str| -> Result<(Ref, Ref)> {
            let ledger = Ref(network.deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!([])).await?);
            let client = network.client(kernel);
            client.call::<()>(ledger, "enrol", directory).await?;
            client.call::<u64>(ledger, "open_accounts", &(1, ACCOUNTS, OPENING_BALANCE)).await?;
            let terms = json!({ "debit": [[1, ACCOUNTS]], "limit": ACCOUNTS as i64 * OPENING_BALANCE });
            let mandate: Ref = client.call(ledger, "mandate", &("example", terms)).await?;
            let mandate = Ref(network.introduce(kernel, mandate.0, ESCROW_KERNEL).await?);
            let teller = network.client(ESCROW_KERNEL).call(escrow, "connect", &(name, mandate)).await?;
            Ok((ledger, lasting(network, teller).await?))
        };
        let (a, b) = tokio::try_join!(bank(BANKS[0], "a"), bank(BANKS[1], "b"))?;
        Ok(Self { escrow, ledgers: [a.0, b.0], tellers: [a.1, b.1] })
    }
}

/// The URL that the escrow's kernel keeps for an object: it has no lease, and is the same at every start.
async fn lasting(network: &Network, object: Ref) -> Result<Ref> {
    network
        .ask_leader(ESCROW_KERNEL, |leader| async move { leader.import(leader.share(object).await?).await })
        .await
}
