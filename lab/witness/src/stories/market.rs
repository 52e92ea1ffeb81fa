//! An escrow at A and ledgers at B and C, joined as `docs/reference/operations.md` says.

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{A, B, C, HOUR_MS};
use crate::{
    directory::Directory,
    record::{Answer, Balance, Form, Hold, Status},
    site::{Site, Url, until},
};

/// Each ledger opens the accounts from 1 to this.
pub const ACCOUNTS: u64 = 10;
pub const OPENING: i64 = 1000;
/// The places of the ledgers at B and C.
pub const PAYER: usize = 0;
pub const PAYEE: usize = 1;

#[derive(Clone)]
pub struct Market {
    pub escrow: Url,
    pub desk: Url,
    pub ledgers: [Url; 2],
    pub tellers: [Url; 2],
}

/// A promise for a settlement's `when`, and the means to fulfil it.
pub struct Condition {
    pub promise: Url,
    worker: Url,
}

pub fn wide_terms() -> Value {
    json!({"debit": [[1, ACCOUNTS]], "limit": 1_000_000})
}

pub fn leg(teller: &Url, account: u64, amount: i64) -> Value {
    json!({"ledger": teller.argument(), "account": account, "amount": amount})
}

/// The outcome of a settlement, or else the code of its error.
pub fn gist(answer: &Answer) -> String {
    let outcome = answer.result().and_then(|status| status["outcome"].as_str());
    outcome.or(answer.code()).map_or_else(|| format!("{answer:?}"), str::to_owned)
}

/// Returns a settlement's outcome, once every ledger has applied it.
pub async fn applied(site: &Site, desk: &Url, id: &str) -> Result<String> {
    let look = || async {
        let status: Status = site.get(desk, "status", json!([id])).await.ok()?;
        (status.applied && status.in_doubt.is_empty()).then_some(status.outcome)
    };
    until(&format!("`{id}` to be applied"), look).await
}

/// `args` are those of the vat's start.
pub async fn open_ledger(site: &Site, kernel: usize, name: &str, args: Value) -> Result<Url> {
    let ledger = site.deploy_with(kernel, name, vatkeep_vats::LEDGER, args).await?;
    site.change(&ledger, "open_accounts", json!([1, ACCOUNTS, OPENING])).await?;
    Ok(ledger)
}

impl Market {
    pub async fn open(site: &Site) -> Result<Self> {
        let payer = open_ledger(site, B, "ledger", json!([])).await?;
        let ledgers = [payer, open_ledger(site, C, "ledger", json!([])).await?];
        Self::join(site, site.deploy(A, "escrow", vatkeep_vats::ESCROW).await?, ledgers).await
    }

    pub async fn join(site: &Site, escrow: Url, ledgers: [Url; 2]) -> Result<Self> {
        let payer = site.connect(&escrow, &ledgers[PAYER], &wide_terms()).await?;
        let tellers = [payer, site.connect(&escrow, &ledgers[PAYEE], &wide_terms()).await?];
        Ok(Self { desk: site.get_url(&escrow, "desk", json!([])).await?, escrow, ledgers, tellers })
    }

    /// For a story that is among the [`ENROLLED`](super::ENROLLED).
    pub async fn enrol(&self, site: &Site) -> Result<Directory> {
        let directory = Directory::deploy(site, super::D).await?;
        directory.enrol(site, &self.escrow, "escrow").await?;
        for ledger in &self.ledgers {
            directory.enrol(site, ledger, "ledger").await?;
        }
        Ok(directory)
    }

    /// Rebuilds the ledger of a kernel that has been wiped.
    pub async fn rebuild(&mut self, site: &Site, directory: &Directory, side: usize) -> Result<()> {
        self.ledgers[side] = site.deploy(self.ledgers[side].kernel, "ledger", vatkeep_vats::LEDGER).await?;
        directory.enrol(site, &self.ledgers[side], "ledger").await
    }

    pub async fn until_recovered(&self, site: &Site) -> Result<()> {
        for party in self.ledgers.iter().chain([&self.escrow]) {
            site.until_recovered(party).await?;
        }
        for teller in &self.tellers {
            site.until_served(&self.desk, teller).await?;
        }
        Ok(())
    }

    /// From an account at the payer's ledger to the same at the payee's.
    pub fn payment(&self, id: &str, account: u64, amount: i64) -> Value {
        let [payer, payee] = &self.tellers;
        json!({"id": id, "legs": [leg(payer, account, -amount), leg(payee, account, amount)]})
    }

    /// Under a new key each time, so that only the ID can tell a repeat.
    pub async fn settle(&self, site: &Site, settlement: Value) -> Result<String> {
        Ok(gist(&site.call(&self.desk, "settle", json!([settlement])).await?))
    }

    pub async fn pay(&self, site: &Site, id: &str, account: u64, amount: i64) -> Result<String> {
        self.settle(site, self.payment(id, account, amount)).await
    }

    /// The line that settles under the ID as its key.
    pub fn line(&self, settlement: &Value) -> Value {
        self.desk.call("settle", json!([settlement]), settlement["id"].as_str())
    }

    /// Returns once the kernel has said that the call is saved.
    pub async fn submit(&self, site: &Site, settlement: &Value) -> Result<()> {
        let (door, line) = (site.door(self.desk.kernel), self.line(settlement));
        let look_up = self.desk.look_up(settlement["id"].as_str().context("an ID")?);
        let saved = || async {
            let skip = fastrand::usize(..3);
            door.send_within(std::time::Duration::from_millis(100), skip, Form::Call, &line).await;
            let answer = door.send(skip, Form::LookUp, &look_up).await.answer;
            (answer == Answer::Pending(true) || answer.is_outcome()).then_some(())
        };
        until("a settlement to be saved", saved).await
    }

    /// Waits for the end of what was submitted.
    pub async fn outcome(&self, site: &Site, settlement: &Value) -> Result<String> {
        Ok(gist(&site.ask(self.desk.kernel, &self.line(settlement)).await?))
    }

    /// Submits a payment that waits for the condition, and returns once both its legs are on hold.
    pub async fn fund(&self, site: &Site, mut payment: Value, when: &Condition) -> Result<Value> {
        payment["when"] = when.promise.argument();
        self.submit(site, &payment).await?;
        let funded = || async {
            let status: Value = site.get(&self.desk, "status", json!([payment["id"]])).await.ok()?;
            (status["funded"] == true).then_some(())
        };
        until("a settlement to be funded", funded).await?;
        Ok(payment)
    }

    /// What an account has gained at each ledger since it was opened.
    pub async fn gains(&self, site: &Site, account: u64) -> Result<[i64; 2]> {
        let gain = async |ledger| {
            anyhow::Ok(site.get::<Balance>(ledger, "balance", json!([account])).await?.balance - OPENING)
        };
        Ok([gain(&self.ledgers[PAYER]).await?, gain(&self.ledgers[PAYEE]).await?])
    }

    /// The sum of all balances, less what was opened.
    pub async fn money_made(&self, site: &Site) -> Result<i64> {
        let mut made = 0;
        for account in 1..=ACCOUNTS {
            made += self.gains(site, account).await?.iter().sum::<i64>();
        }
        Ok(made)
    }

    pub async fn wait_for_holds(&self, site: &Site, ledger: usize, count: usize) -> Result<()> {
        let look = || async {
            (site.listing::<Hold>(&self.ledgers[ledger], "holds").await.ok()?.len() == count).then_some(())
        };
        until(&format!("ledger {ledger} to have {count} holds"), look).await
    }
}

impl Condition {
    pub async fn new(site: &Site, name: &str) -> Result<Self> {
        let questions = site.deploy(A, name, vatkeep_vats::QUESTIONS).await?;
        let asked = site.change(&questions, "ask", json!([name, 9 * HOUR_MS])).await?;
        let worker = site.get_url(&questions, "worker", json!([])).await?;
        Ok(Self { promise: questions.beside(&asked["answer"])?, worker })
    }

    pub async fn fulfil(&self, site: &Site) -> Result<()> {
        let open: Value = site.get(&self.worker, "next", json!([])).await?;
        site.change(&self.worker, "answer", json!([open[0], "yes"])).await.map(drop)
    }
}
