//! A restore takes the list of what `apply` gave back in time, while a ledger or an escrow comes forward again by its log.
//! So it may have a right that a forgotten file gave, which looks like one that was given by hand.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_client::{Code, Ref};
use vatkeep_kernel::admin::Status;

use super::by_name::{is_open, settings};
use super::file::{NetworkFile, Vat};
use super::part::Part;
use crate::paging::vat_rows;

const MOST_NAMED: usize = 20;

fn may_recover(vat: &Vat) -> bool {
    vat.is_party() || vat.directory.is_some() || vat.accept.is_some() || vat.pay_by_name
}

fn closed(vat: &str) -> String {
    format!("the vat {vat} is closed; see `vatkeep status`, then apply again.")
}

impl Part<'_> {
    /// Waits for a ledger or an escrow that is closed, or has come back with what the file does not give.
    pub async fn review(&mut self, file: &NetworkFile, vat: &Vat) -> Result<()> {
        let name = &vat.name;
        let Some(&root) = self.held.get(&**name).filter(|_| may_recover(vat)) else { return Ok(()) };
        if self.look(root, "recovery", json!([])).await?["open"] == false {
            self.wait(closed(name));
            return Ok(());
        }
        let Status { incarnation, is_reincarnated, .. } = self.operator.admin.status().await?;
        if !is_reincarnated || self.given.reviewed.get(name) == Some(&incarnation) {
            return Ok(());
        }
        let mut strays = self.strays(file, vat, root).await?;
        if strays.is_empty() || self.apply.keep.contains(name) {
            self.given.reviewed.insert(name.clone(), incarnation);
            return Ok(());
        }
        if strays.len() > MOST_NAMED {
            let more = strays.split_off(MOST_NAMED).len();
            strays.push(format!("and {more} more"));
        }
        self.wait(format!(
            "the vat {name} has come back from a restore with what this file does not give, and an earlier one may have: {}. \
             End those that should end, and to leave the rest in force, apply with --keep {name}.",
            strays.join(", ")
        ));
        Ok(())
    }

    /// Such a vat answers from its backup, which hides what has been changed by hand since.
    pub async fn awaits_its_log(&mut self, vat: &str, root: Ref) -> Result<bool> {
        if !may_recover(self.wanted.vats[&vat.to_owned()]) {
            return Ok(false);
        }
        let recovery = self.look(root, "recovery", json!([])).await?;
        let mut waits = recovery["waits_for"].as_array().into_iter().flatten();
        let lacks_it = recovery["open"] == false
            && recovery["directory"].is_string()
            && waits.any(|it| it["party"] == "directory");
        if lacks_it {
            self.wait(closed(vat));
        }
        Ok(lacks_it)
    }

    /// What members have had for the asking is left out.
    async fn strays(&self, file: &NetworkFile, vat: &Vat, root: Ref) -> Result<Vec<String>> {
        // `None` if the file does not give it at all.
        let takers = |name: &Value, methods: &[&str]| {
            let givers = self.wanted.references.values().filter(|(it, _)| {
                it.vat == vat.name
                    && it.method.as_deref().is_some_and(|method| methods.contains(&method))
                    && json!(it.args)[0] == *name
            });
            givers.map(|(_, to)| to.clone()).reduce(|all, more| &all | &more)
        };
        let is_given = |name: &Value, methods: &[&str]| takers(name, methods).is_some();
        let (mut strays, roster) = (Vec::new(), self.operator.roster_in_force().await?);
        for setting in settings(vat).iter().filter(|it| !is_open(&it.wanted)) {
            if is_open(&self.look(root, setting.getter, json!([])).await?) {
                strays.push(format!("`{}`", setting.setter));
            }
        }
        let claimed =
            [json!({ "debit": [], "limit": vat.accept }), json!({ "debit": [], "credit": [], "limit": 0 })];
        for mandate in vat_rows(&self.client, root, "mandates").await? {
            let name = &mandate["name"];
            let is_claimed = name.as_str().is_some_and(|it| it.starts_with("member:"))
                && claimed.contains(&mandate["terms"]);
            if mandate["revoked"] == false && !is_claimed && !is_given(name, &["mandate"]) {
                strays.push(format!("the mandate {name}"));
            }
        }
        for user in vat_rows(&self.client, root, "escrows").await? {
            let kernel = user["escrow"].as_str().and_then(|it| it.split('/').next()?.parse().ok());
            if let Some((kernel, to)) = kernel.zip(takers(&user["mandate"], &["mandate"]))
                && kernel != self.operator.config.id
                && !to.contains(&kernel)
                && !(file.bank_at(&vat.kernel).is_some_and(|it| user["mandate"] == it.mandate())
                    && file.hub_kernels().contains(&kernel))
            {
                strays.push(format!(
                    "{}'s use of the mandate {}",
                    self.operator.name(kernel),
                    user["mandate"]
                ));
            }
        }
        let mut banks = BTreeSet::new();
        if let Some(&hub) =
            self.held.get("hub").filter(|_| file.has_hub_at(&vat.kernel) && vat.name == "escrow")
        {
            banks.extend(file.banks.iter().map(|it| it.name().clone()));
            if self.wanted.vats[&"hub".to_owned()].admit_members {
                let enlisted = vat_rows(&self.client, hub, "enlisted").await?;
                banks.extend(enlisted.iter().filter_map(|it| it.as_str().map(str::to_owned)));
            }
            let members = vat_rows(&self.client, hub, "members").await?;
            let members = members.iter().filter_map(|it| it[0].as_str());
            strays.extend(members.filter(|it| !banks.contains(*it)).map(|it| format!("the bank {it}")));
        }
        for connection in vat_rows(&self.client, root, "ledgers").await? {
            let name = &connection["ledger"];
            let is_payee = vat.pay_by_name && name.as_str().and_then(|it| roster.find(it)).is_some();
            let is_bank = name.as_str().is_some_and(|it| banks.contains(it));
            if !is_payee && !is_bank && !is_given(name, &["connect", "connect_member", "payee"]) {
                strays.push(format!("the connection {name}"));
            }
        }
        Ok(strays)
    }

    /// Null, if the vat has no such method.
    async fn look(&self, root: Ref, method: &str, args: Value) -> Result<Value> {
        match self.client.read(root, method, &args).await {
            Err(error) if error.code == Code::NoSuchMethod => Ok(Value::Null),
            value => Ok(value?),
        }
    }
}
