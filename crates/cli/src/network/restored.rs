//! A restore takes the list of what `apply` gave back in time, while a ledger, an escrow or a hub comes forward again by its log.
//! So it may have a right that a forgotten file gave, which looks like one that was given by hand.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_client::{Code, Ref};
use vatkeep_kernel::admin::{Command, Status, UrlId, UrlInfo};

use super::by_name::{is_open, settings};
use super::file::{NetworkFile, Vat};
use super::part::Part;
use crate::operator::ask;
use crate::paging::{Pages, vat_rows};

const MOST_NAMED: usize = 20;

/// Each shipped vat is asked, since the file may have dropped the very line that would show that it recovers.
fn may_recover(vat: &Vat) -> bool {
    vat.is_shipped() || vat.directory.is_some() || vat.accept.is_some() || vat.pay_by_name
}

fn closed(vat: &str) -> String {
    format!("the vat {vat} is closed; see `vatkeep status`, then apply again.")
}

impl Part<'_> {
    /// Waits for each vat that is closed, or has come back with what the file does not give.
    pub async fn review(&mut self, file: &NetworkFile, vats: impl Iterator<Item = &Vat>) -> Result<()> {
        let Status { incarnation, is_reincarnated, .. } = self.operator.admin.status().await?;
        let mut all = BTreeMap::<String, Vec<String>>::new();
        for vat in vats {
            let name = &vat.name;
            let Some(&root) = self.held.get(&**name).filter(|_| may_recover(vat)) else { continue };
            let review = async |part: &mut Self| {
                if part.look(root, "recovery", json!([])).await?["open"] == false {
                    part.wait(closed(name));
                } else if is_reincarnated && part.given.reviewed.get(name) != Some(&incarnation) {
                    let strays = part.strays(file, vat, root).await?;
                    match strays.is_empty() || part.apply.keep.contains(name) {
                        true => _ = part.given.reviewed.insert(name.clone(), incarnation),
                        false => _ = all.insert(name.clone(), strays),
                    }
                }
                Ok(())
            };
            self.attempt(format!("the vat {name}"), review).await;
        }
        if is_reincarnated {
            for (vat, id) in self.stray_urls().await? {
                match self.apply.keep.contains(&vat) {
                    true => _ = self.given.kept.insert(id),
                    false => all.entry(vat).or_default().push(format!("the pinned URL {id}")),
                }
            }
        }
        all.into_iter().for_each(|(name, strays)| self.wait_for_strays(&name, strays));
        Ok(())
    }

    /// Those that were pinned after the backup, and have come back, with their vats. Any vat may give one again, at any time.
    async fn stray_urls(&mut self) -> Result<Vec<(String, UrlId)>> {
        let operator = self.operator;
        let (mut strays, mut awaited) = (Vec::new(), BTreeSet::new());
        let take = |urls: Vec<UrlInfo>| {
            for url in urls.into_iter().filter(|it| it.is_recalled && !self.given.kept.contains(&it.id)) {
                let is_given = url.local.is_some_and(|object| self.given.gifts.contains_key(&object));
                match url.vat.filter(|vat| !is_given && self.wanted.vats.contains_key(vat)) {
                    Some(vat) => strays.push((vat, url.id)),
                    None => awaited.extend((url.kind == "lost").then_some(url.id)),
                }
            }
            Ok(())
        };
        Pages::ALL.walk(async |paging| ask!(operator, Command::Urls { paging } => Urls), take).await?;
        if !awaited.is_empty() {
            let lost = async |paging| ask!(operator, Command::LostUrls { paging } => LostUrls);
            if !awaited.is_subset(&BTreeSet::from_iter(Pages::ALL.collect(lost).await?)) {
                self.wait("pinned URLs are still coming back from a restore; apply again.".into());
            }
        }
        Ok(strays)
    }

    fn wait_for_strays(&mut self, name: &str, mut strays: Vec<String>) {
        if strays.len() > MOST_NAMED {
            let more = strays.split_off(MOST_NAMED).len();
            strays.push(format!("and {more} more"));
        }
        self.wait(format!(
            "the vat {name} has come back from a restore with what this file does not give, and an earlier one may have: {}. \
             End those that should end, and to leave the rest in force, apply with --keep {name}.",
            strays.join(", ")
        ));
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
