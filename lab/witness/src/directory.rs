//! The directory, and the little that an operator does about a lost disk.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::{
    record::Answer,
    site::{Site, Url},
};

pub struct Directory {
    pub root: Url,
    address: String,
    /// Recovery keys, by kernel and vat.
    keys: Mutex<BTreeMap<(usize, String), String>>,
}

impl Directory {
    pub async fn deploy(site: &Site, kernel: usize) -> Result<Self> {
        Self::of(site, site.deploy(kernel, "directory", vatkeep_vats::DIRECTORY).await?).await
    }

    pub async fn of(site: &Site, root: Url) -> Result<Self> {
        Ok(Self { address: site.get(&root, "address", json!([])).await?, root, keys: Mutex::default() })
    }

    /// A vat that has the name of an earlier one takes its place. Returns once it has that one's log.
    pub async fn enrol(&self, site: &Site, party: &Url, vat: &str) -> Result<()> {
        let name = (party.kernel, vat.to_owned());
        let key = self.keys.lock().get(&name).cloned();
        site.change(party, "enrol", json!([self.address, key])).await?;
        let key = site.get(party, "recovery_key", json!([])).await?;
        self.keys.lock().insert(name, key);
        site.until_recovery(party, |waits| waits.iter().all(|it| it["party"] != "directory")).await
    }
}

impl Site {
    async fn until_recovery(&self, party: &Url, has_come: fn(&[Value]) -> bool) -> Result<()> {
        self.operate(|| async {
            let recovery: Value = self.get(party, "recovery", json!([])).await?;
            let waits =
                recovery["waits_for"].as_array().filter(|it| !it.is_empty() || recovery["open"] == true);
            ensure!(waits.is_some_and(|waits| has_come(waits)), "kernel {} has {recovery}", party.kernel);
            Ok(())
        })
        .await
    }

    pub async fn until_recovered(&self, party: &Url) -> Result<()> {
        self.until_recovery(party, <[Value]>::is_empty).await
    }

    /// An escrow hears a moment later that a ledger has its book. A settlement whose second leg has no teller shows
    /// whether the first would be taken, and leaves nothing.
    pub async fn until_served(&self, desk: &Url, teller: &Url) -> Result<()> {
        let legs =
            [teller, desk].map(|ledger| json!({"ledger": ledger.argument(), "account": 0, "amount": 0}));
        let line = desk.call("settle", json!([{"id": "a probe", "legs": legs}]), None);
        self.operate(|| async {
            let answer = self.ask(desk.kernel, &line).await?;
            ensure!(matches!(&answer, Answer::Error(it) if it.message.contains("leg 1: ")), "{answer:?}");
            Ok(())
        })
        .await
    }
}
