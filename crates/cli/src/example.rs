//! The settlement example on a local network: an escrow on one kernel, and a ledger on each of two others.

use anyhow::{Result, ensure};
use serde_json::json;
use vatkeep_client::Ref;
use vatkeep_local::Network;

pub const ESCROW_KERNEL: usize = 0;
pub const BANKS: [usize; 2] = [1, 2];
/// Each ledger has accounts from 1 to this.
pub const ACCOUNTS: u64 = 10;
pub const OPENING_BALANCE: i64 = 1_000_000;

pub struct Example {
    pub escrow: Ref,
    /// Each ledger's root, at its own kernel.
    pub ledgers: [Ref; 2],
    /// Each ledger's teller, at the escrow's kernel.
    pub tellers: [Ref; 2],
}

impl Example {
    /// Installing it again moves no money.
    pub async fn install(network: &Network) -> Result<Self> {
        ensure!(network.kernels() >= 3, "the example needs three kernels");
        let bank = async |kernel: usize| -> Result<(Ref, Ref)> {
            let ledger = Ref(network.deploy(kernel, "ledger", vatkeep_vats::LEDGER, json!([])).await?);
            let client = network.client(kernel);
            client.call::<u64>(ledger, "open_accounts", &(1, ACCOUNTS, OPENING_BALANCE)).await?;
            let teller: Ref = client.call(ledger, "teller", &()).await?;
            Ok((ledger, Ref(network.introduce(kernel, teller.0, ESCROW_KERNEL).await?)))
        };
        let escrow = network.deploy(ESCROW_KERNEL, "escrow", vatkeep_vats::ESCROW, json!([]));
        let (escrow, a, b) = tokio::try_join!(escrow, bank(BANKS[0]), bank(BANKS[1]))?;
        Ok(Self { escrow: Ref(escrow), ledgers: [a.0, b.0], tellers: [a.1, b.1] })
    }
}
