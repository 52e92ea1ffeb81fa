//! All that `apply` has given at a kernel, so that it can tell what a later file has dropped.
//!
//! The list is in the store, so it fails over and goes back with the vats. A name is on it before its call is made, and
//! an object before its origin is overwritten, so an apply that is cut short loses track of nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_kernel::admin::{Command, ObjectInfo, Origin, UrlId};
use vatkeep_wire::{Incarnation, KernelId};

use super::file::Reference;
use crate::operator::{Operator, ask};
use crate::paging::Pages;

#[derive(Default, Serialize, Deserialize)]
pub struct Given {
    pub vats: BTreeSet<String>,
    /// Each reference, with the kernels that the file last gave it to.
    pub references: BTreeMap<String, BTreeSet<KernelId>>,
    /// By object. A reference has had several if its call has changed, and several references may have one.
    pub gifts: BTreeMap<u64, Gift>,
    /// Each `VAT.METHOD` by which a file has opened a vat to payments by name.
    #[serde(default)]
    pub settings: BTreeSet<String>,
    /// What each of those was when `apply` last left it.
    #[serde(default)]
    pub values: BTreeMap<String, Value>,
    /// The call that last made each reference.
    #[serde(default)]
    pub calls: BTreeMap<String, Call>,
    /// The URL of each reference that another kernel gave.
    #[serde(default)]
    pub taken: BTreeMap<String, Ref>,
    /// The incarnation in which each vat that recovers was last seen to have nothing that this list has forgotten.
    #[serde(default)]
    pub reviewed: BTreeMap<String, Incarnation>,
    /// The pinned URLs that have come back from a restore, and that the operator has left in force.
    #[serde(default)]
    pub kept: BTreeSet<UrlId>,
    /// The banks that a file has given this kernel's hub, and whether the last still did.
    #[serde(default)]
    pub admitted: BTreeMap<String, bool>,
    /// The incarnation in which `apply` expelled each bank that it has not admitted since.
    #[serde(default)]
    pub expelled: BTreeMap<String, Incarnation>,
    /// The hubs that have connected this kernel's bank.
    #[serde(default)]
    pub enlisted: BTreeSet<KernelId>,
    #[serde(skip)]
    stored: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub vat: String,
    pub method: Option<String>,
    /// With URLs for references.
    pub args: Value,
    /// With the file's names for them.
    pub written: Value,
}

impl Call {
    pub fn new(reference: &Reference, args: Value) -> Self {
        let Reference { vat, method, .. } = reference;
        Self { vat: vat.clone(), method: method.clone(), args, written: json!(reference.args) }
    }

    pub fn has_method_of(&self, reference: &Reference) -> bool {
        (&self.vat, &self.method) == (&reference.vat, &reference.method)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Gift {
    pub reference: String,
    /// Pinned.
    pub url: Ref,
    /// The one that can revoke it, if that is at this kernel.
    pub vat: Option<String>,
    /// Every kernel that a file has given it to.
    pub to: BTreeSet<KernelId>,
}

impl Given {
    pub async fn load(operator: &Operator, exchange: &Path) -> Result<Self> {
        let stored = ask!(operator, Command::Given => Given)?;
        if !stored.is_empty() {
            return Ok(Self { stored: stored.clone(), ..serde_json::from_str(&stored)? });
        }
        // Release 0.5 kept origins under a hash, but left their names in the record of actions and on their files.
        let mut names = Vec::new();
        let actions = async |paging| ask!(operator, Command::Actions { paging } => Actions);
        let take = |actions: Vec<vatkeep_kernel::admin::Action>| {
            let called = actions.iter().filter_map(|action| action.what.strip_prefix("call for reference "));
            names.extend(called.map(str::to_owned));
            Ok(())
        };
        Pages::ALL.walk(actions, take).await?;
        for entry in exchange.try_exists()?.then(|| exchange.read_dir()).transpose()?.into_iter().flatten() {
            names.extend(entry?.file_name().to_string_lossy().strip_suffix(".ref").map(str::to_owned));
        }
        Ok(Self {
            references: names.into_iter().map(|name| (name, BTreeSet::new())).collect(),
            ..Self::default()
        })
    }

    pub async fn save(&mut self, operator: &Operator) -> Result<()> {
        let text = serde_json::to_string(self)?;
        if text != self.stored {
            operator.admin.kernel(Command::SetGiven { text: text.clone() }).await?;
            self.stored = text;
        }
        Ok(())
    }

    /// Replaces each URL that an operator has revoked, and forgets the objects that went with theirs.
    pub async fn renew_urls(&mut self, operator: &Operator) -> Result<()> {
        for (object, gift) in self.gifts.clone() {
            if identify(operator, gift.url).await?.is_some() {
                continue;
            }
            let Some(url) = ask!(operator, Command::UrlOf { object } => UrlOf)? else {
                self.gifts.remove(&object);
                continue;
            };
            for name in self.references.keys() {
                let origin = origin(operator, name).await?;
                if origin.url == Some(gift.url.0) {
                    set_origin(operator, name, Origin { url: Some(url), ..origin }).await?;
                }
            }
            self.gifts.insert(object, Gift { url: Ref(url), ..gift });
        }
        Ok(())
    }

    /// Returns the object, unless the URL has been revoked.
    pub async fn note(&mut self, operator: &Operator, reference: &str, url: Ref) -> Result<Option<u64>> {
        let Some(ObjectInfo { id, vat, .. }) = identify(operator, url).await? else { return Ok(None) };
        let gift =
            self.gifts.entry(id).or_insert(Gift { reference: String::new(), url, vat, to: BTreeSet::new() });
        (gift.reference, gift.url) = (reference.into(), url);
        gift.to.extend(self.references.get(reference).into_iter().flatten());
        Ok(Some(id))
    }
}

pub async fn identify(operator: &Operator, url: Ref) -> Result<Option<ObjectInfo>> {
    ask!(operator, Command::Identify { url: url.0 } => Object)
}

pub async fn origin(operator: &Operator, reference: &str) -> Result<Origin> {
    Ok(*ask!(operator, Command::Recorded { reference: reference.into() } => Recorded)?)
}

pub async fn set_origin(operator: &Operator, reference: &str, origin: Origin) -> Result<()> {
    Ok(operator.admin.kernel(Command::SetOrigin { reference: reference.into(), origin }).await.map(drop)?)
}
