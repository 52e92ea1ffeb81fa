//! A restore takes the list of what `apply` gave back in time, while a ledger or an escrow comes forward again by its log.
//! So it may have a right that a forgotten file gave, which looks like one that was given by hand.

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_client::{Code, Ref};
use vatkeep_kernel::admin::Status;

use super::by_name::{is_open, settings};
use super::file::Vat;
use super::part::Part;
use crate::paging::vat_rows;

const MOST_NAMED: usize = 20;

impl Part<'_> {
    /// Waits for a ledger or an escrow that is closed, or has come back with what the file does not give.
    pub async fn review(&mut self, vat: &Vat) -> Result<()> {
        let name = &vat.name;
        let is_party = vat.is_party() || vat.directory.is_some() || vat.accept.is_some() || vat.pay_by_name;
        let Some(&root) = self.held.get(&**name).filter(|_| is_party) else { return Ok(()) };
        if self.look(root, "recovery", json!([])).await?["open"] == false {
            self.wait(format!("the vat {name} is closed; see `vatkeep status`, then apply again."));
            return Ok(());
        }
        let Status { incarnation, is_reincarnated, .. } = self.operator.admin.status().await?;
        if !is_reincarnated || self.given.reviewed.get(name) == Some(&incarnation) {
            return Ok(());
        }
        let mut strays = self.strays(vat, root).await?;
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

    /// What members have had for the asking is left out.
    async fn strays(&self, vat: &Vat, root: Ref) -> Result<Vec<String>> {
        let is_given = |name: &Value, methods: &[&str]| {
            self.wanted.references.values().any(|(it, _)| {
                it.vat == vat.name
                    && it.method.as_deref().is_some_and(|method| methods.contains(&method))
                    && json!(it.args)[0] == *name
            })
        };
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
        for connection in vat_rows(&self.client, root, "ledgers").await? {
            let name = &connection["ledger"];
            let is_payee = vat.pay_by_name && name.as_str().and_then(|it| roster.find(it)).is_some();
            if !is_payee && !is_given(name, &["connect", "connect_member", "payee"]) {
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
