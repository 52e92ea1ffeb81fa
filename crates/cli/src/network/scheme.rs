//! A file's hubs and banks, which make one scheme. Each stands for two vats, and a bank also for its ledger's mandate.
//!
//! No reference passes between kernels, and no hub's operator waits for a bank: a hub admits its banks by their addresses, and
//! each bank has every hub connect its ledger.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::json;
use vatkeep_node::files::Mistake;
use vatkeep_wire::KernelId;

use super::arguments::Arguments;
use super::file::{NetworkFile, Reference, Vat, require};

pub const MANDATE: &str = "hub";
/// The reference that a bank's mandate is made as.
pub const MANDATE_REFERENCE: &str = "hub-mandate";
const MOST_HUBS: usize = 64;
const MAX_NAME_BYTES: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hub {
    pub kernel: String,
    #[serde(default)]
    admit_members: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    pub kernel: String,
    name: Option<String>,
    currency: String,
    /// The kernel of the one that it sends through.
    hub: Option<String>,
    limit: u64,
    mandate: Option<String>,
}

impl Bank {
    pub fn name(&self) -> &String {
        self.name.as_ref().unwrap_or(&self.kernel)
    }

    pub fn mandate(&self) -> &str {
        self.mandate.as_deref().unwrap_or(MANDATE)
    }
}

/// What the hubs may do at a bank's ledger.
pub fn terms(limit: u64) -> serde_json::Value {
    json!({ "debit": [[0, u64::MAX]], "limit": limit })
}

impl NetworkFile {
    pub fn check_scheme(&self) -> Result<(), Mistake> {
        let mut hubs = BTreeSet::new();
        for (index, hub) in self.hubs.iter().enumerate() {
            let key = || format!("hub.{index}.kernel");
            self.check_member(&hub.kernel, key())?;
            require(hubs.insert(&hub.kernel), key(), "this kernel has another hub")?;
            require(index < MOST_HUBS, key(), format!("a scheme has at most {MOST_HUBS} hubs"))?;
            let is_alike = hub.admit_members == self.hubs[0].admit_members;
            require(is_alike, key(), "give `admit_members` to every hub, or to none")?;
        }
        let (mut kernels, mut names) = (BTreeSet::new(), BTreeSet::new());
        for (index, bank) in self.banks.iter().enumerate() {
            let (key, name) = (|key: &str| format!("bank.{index}.{key}"), bank.name());
            self.check_member(&bank.kernel, key("kernel"))?;
            require(kernels.insert(&bank.kernel), key("kernel"), "this kernel has another bank")?;
            let named = || key(if bank.name.is_some() { "name" } else { "kernel" });
            let is_plain = (1..=MAX_NAME_BYTES).contains(&name.len())
                && !name.contains(['@', '~'])
                && name.trim() == name;
            require(
                is_plain,
                named(),
                format!(
                    "a bank's `name` has 1 to {MAX_NAME_BYTES} bytes, no @ or ~, and no space at either end"
                ),
            )?;
            require(names.insert(name), named(), "another bank has this name")?;
            let ledger = self.vats.iter().find(|it| it.kernel == bank.kernel && it.name == "ledger");
            require(
                ledger.is_none_or(|it| !it.is_party() || json!(it.args) == json!([bank.currency])),
                key("currency"),
                "the `args` of this bank's ledger give it another currency",
            )?;
            match &bank.hub {
                Some(hub) => require(hubs.contains(hub), key("hub"), format!("there is no hub at {hub:?}"))?,
                None => require(
                    hubs.len() == 1,
                    key("kernel"),
                    "give the file a hub, and this bank a `hub` if it has several",
                )?,
            }
        }
        Ok(())
    }

    /// Adds the vats that hubs and banks stand for. One that the file lists itself keeps what it has there, and gets the
    /// arguments if it has none.
    pub fn add_vats_of_scheme(&mut self) {
        let listed =
            self.vats.iter().enumerate().map(|(place, it)| ((it.kernel.clone(), it.name.clone()), place));
        let listed = BTreeMap::from_iter(listed);
        let mut add = |entry: String, kernel: &String, name: &str, args, admit_members| match listed
            .get(&(kernel.clone(), name.to_owned()))
        {
            Some(&place) => {
                let vat = &mut self.vats[place];
                vat.admit_members |= admit_members;
                if vat.args.is_empty() {
                    vat.args = Arguments::of(args);
                }
            }
            None => self.vats.push(Vat {
                kernel: kernel.clone(),
                name: name.into(),
                module: format!("example:{name}"),
                args: Arguments::of(args),
                admit_members,
                entry: Some(entry),
                ..Vat::default()
            }),
        };
        for (index, Hub { kernel, admit_members }) in self.hubs.iter().enumerate() {
            add(format!("hub.{index}"), kernel, "escrow", vec![], false);
            add(format!("hub.{index}"), kernel, "hub", vec![json!({ "$ref": "escrow" })], *admit_members);
        }
        for (index, Bank { kernel, currency, .. }) in self.banks.iter().enumerate() {
            add(format!("bank.{index}"), kernel, "ledger", vec![json!(currency)], false);
            add(format!("bank.{index}"), kernel, "bank", vec![json!({ "$ref": "ledger" })], false);
        }
    }

    /// For the kernel that applies it. As any reference, it is then checked for changes, and revoked once it has left the file.
    pub fn add_mandate_of(&mut self, kernel: &str) {
        let mandate = self.bank_at(kernel).map(|bank| Reference {
            name: MANDATE_REFERENCE.into(),
            kernel: kernel.into(),
            vat: "ledger".into(),
            method: Some("mandate".into()),
            args: Arguments::of(vec![json!(bank.mandate()), terms(bank.limit)]),
            to: Vec::new(),
        });
        self.references.extend(mandate);
    }

    pub fn bank_at(&self, kernel: &str) -> Option<&Bank> {
        self.banks.iter().find(|it| it.kernel == kernel)
    }

    pub fn has_hub_at(&self, kernel: &str) -> bool {
        self.hubs.iter().any(|it| it.kernel == kernel)
    }

    pub fn hub_kernels(&self) -> Vec<KernelId> {
        self.hubs.iter().map(|it| self.members[&it.kernel]).collect()
    }

    pub fn hub_of(&self, bank: &Bank) -> KernelId {
        self.members[bank.hub.as_ref().unwrap_or_else(|| &self.hubs[0].kernel)]
    }
}

/// Those of one vat at each of these kernels, in order.
pub fn addresses(kernels: &[KernelId], vat: &str) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(kernels.iter().map(|id| format!("{id}/{vat}"))))
}
