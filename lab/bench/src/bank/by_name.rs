//! Banks that pay each other's aliases through hubs.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_client::{Client, Error, Ref};
use vatkeep_rig::examples::{Decision, Refusal};

use super::{Bank, Deal, Escrow, Ledger};
use crate::rig::{Object, Rig};
use crate::waits::{PATIENCE, POLL, pieces, together};

const ALIASES_AT_ONCE: u64 = 1000;

pub struct Scheme {
    /// Its escrows and ledgers, with what each balance must be.
    pub books: Arc<Bank>,
    pub hubs: Vec<Object>,
    pub banks: Vec<Object>,
}

#[derive(Serialize)]
struct Order<'a> {
    id: &'a str,
    account: u64,
    to: To,
    amount: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum To {
    Alias(String),
    Account { ledger: String, account: u64 },
}

pub(super) fn member(place: usize) -> String {
    format!("bank{place}")
}

fn alias(account: u64) -> String {
    format!("+4470{account:08}")
}

pub(super) fn holder(account: u64) -> String {
    format!("Holder Number{account}")
}

impl Scheme {
    /// The first kernels have the hubs, the last the directory, and each of the others a bank. The banks take turns at the hubs.
    pub async fn open(rig: &Arc<Rig>, hub_count: usize, accounts_each: u64) -> Result<Arc<Self>> {
        let last = rig.network.kernels() - 1;
        let address = |kernel: usize, vat: &str| format!("{}/{vat}", rig.network.id(kernel));
        rig.deploy(last, "directory", vatkeep_vats::DIRECTORY).await?;
        let directory = address(last, "directory");
        let (mut escrows, mut hubs) = (Vec::new(), Vec::new());
        for kernel in 0..hub_count {
            let object = rig.deploy(kernel, "escrow", vatkeep_vats::ESCROW).await?;
            object.call::<()>("enrol", (&directory,)).await?;
            hubs.push(rig.deploy_with(kernel, "hub", vatkeep_vats::HUB, &(object.url,)).await?);
            escrows.push(Escrow { object, ledgers: Vec::new() });
        }
        let addresses = Vec::from_iter((0..hub_count).map(|kernel| address(kernel, "hub")));
        for hub in hubs.iter().filter(|_| hub_count > 1) {
            hub.call::<()>("link", (&addresses,)).await?;
        }

        let (mut ledgers, mut banks) = (Vec::new(), Vec::new());
        for (place, kernel) in (hub_count..last).enumerate() {
            let ledger = rig.deploy_with(kernel, "ledger", vatkeep_vats::LEDGER, &("EUR",)).await?;
            ledger.call::<()>("enrol", (&directory,)).await?;
            let bank = rig.deploy_with(kernel, "bank", vatkeep_vats::BANK, &(ledger.url,)).await?;
            let terms = json!({"debit": [[0, u64::MAX]], "limit": i64::MAX});
            let mandate = ledger.make("mandate", ("hub", terms)).await?;
            for (escrow, hub) in escrows.iter_mut().zip(&hubs) {
                let mandate = rig.introduce(&mandate, hub.kernel).await?;
                let teller = escrow.object.call::<Ref>("connect", (member(place), mandate)).await?;
                escrow.ledgers.push((place, teller));
                hub.call::<()>("admit", (member(place), address(kernel, "bank"))).await?;
            }
            match &addresses[..] {
                [only] => bank.call::<()>("join", (only,)).await?,
                all => bank.call::<()>("join_scheme", (&all[place % hub_count], all)).await?,
            }
            ledgers.push(ledger);
            banks.push(bank);
        }
        let loads = ledgers.into_iter().zip(banks.clone()).map(|(ledger, bank)| async move {
            let ledger = Ledger::open(ledger, accounts_each).await?;
            set_aliases(&bank, accounts_each).await?;
            Ok(ledger)
        });
        let books = Bank {
            escrows,
            ledgers: together(banks.len(), loads).await?,
            accounts: Zipf::new(accounts_each as f64, 0.99)?,
            memo: None,
            ids: rig.ids.clone(),
            has_receipts: false,
        };
        Ok(Arc::new(Self { books: Arc::new(books), hubs, banks }))
    }

    pub fn ledger(&self, bank: usize) -> &Object {
        &self.books.ledgers[bank].object
    }

    /// Pays a swap's payee by alias, with a check of the name, or else by number, under an idempotency key.
    pub async fn pay(&self, deal: &Deal, is_by_number: bool) -> Result<()> {
        let [(from, account, _), (to, payee, amount)] = deal.legs[..] else { unreachable!("it is a swap") };
        let (id, bank) = (self.books.ids.draw(), &self.banks[from]);
        let (address, name) = (To::Alias(format!("{}@{}", alias(payee), member(to))), Some(holder(payee)));
        let order = Order { id: &id, account, amount, to: address, name };
        let order = match is_by_number {
            true => Order { to: To::Account { ledger: member(to), account: payee }, name: None, ..order },
            false => order,
        };
        self.send(&bank.client, bank.url, &id, &order, deal).await
    }

    /// Checks that the answer is of that swap.
    pub(super) async fn send(
        &self,
        client: &Client,
        to: Ref,
        id: &str,
        order: &impl Serialize,
        deal: &Deal,
    ) -> Result<()> {
        #[derive(Debug, Deserialize)]
        struct Payment {
            id: String,
            outcome: Decision,
            amount: i64,
            payee: Payee,
        }
        #[derive(Debug, Deserialize)]
        struct Payee {
            ledger: String,
            account: u64,
        }
        let (bank, payee, amount) = deal.legs[1];
        let (mut key, start) = (id.to_owned(), Instant::now());
        let paid: Payment = loop {
            match client.call_with_key(to, "pay", &(order,), &key).await {
                Err(error) if asks_for_a_repeat(&error) && start.elapsed() < PATIENCE => sleep(POLL).await,
                answer => break answer?,
            }
            key = self.books.ids.draw();
        };
        let is_to_payee = paid.payee.ledger == member(bank) && paid.payee.account == payee;
        ensure!(
            paid.outcome == Decision::Committed && paid.id == id && paid.amount == amount && is_to_payee,
            "payment {id} was answered with {paid:?}"
        );
        self.books.expect(deal);
        Ok(())
    }
}

impl Scheme {
    /// A payroll's file, and what it is to move. The first bank's first account pays each of the banks' next accounts in turn.
    pub fn draw_payroll(&self, rows: u64) -> (String, Vec<Deal>) {
        let (mut file, mut deals) = ("to,name,amount,reference\n".to_owned(), Vec::new());
        let (mut rng, banks) = (SmallRng::seed_from_u64(rows), self.banks.len() as u64);
        for nth in 0..rows {
            let (bank, account, cents) =
                ((nth % banks) as usize, 1 + nth / banks, rng.random_range(50_000..900_000));
            let (to, name) = (format!("{}@{}", alias(account), member(bank)), holder(account));
            file += &format!("{to},{name},{}.{:02},Wages for March\n", cents / 100, cents % 100);
            deals.push(Deal { escrow: 0, legs: vec![(0, 0, -cents), (bank, account, cents)] });
        }
        (file, deals)
    }
}

fn asks_for_a_repeat(error: &Error) -> bool {
    let refusal = error.data.as_ref().and_then(|data| data.decode::<Refusal>().ok());
    refusal.is_some_and(|refusal| refusal.repeat)
}

async fn set_aliases(bank: &Object, accounts: u64) -> Result<()> {
    for (first, count) in pieces(accounts, ALIASES_AT_ONCE) {
        let row = |account| json!({"alias": alias(account), "account": account, "name": holder(account)});
        bank.call::<()>("set_aliases", (Vec::from_iter((first..first + count).map(row)),)).await?;
    }
    Ok(())
}
