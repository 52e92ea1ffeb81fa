//! A hub's part of a scheme: its links to the other hubs, and its members.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::de::IgnoredAny;
use vatkeep_client::{Error, Ref};

use super::file::NetworkFile;
use super::part::Part;
use super::scheme::addresses;
use crate::output::count;
use crate::paging::vat_rows;

/// Each call waits for the directory.
const AT_ONCE: usize = 100;
const MOST_NAMED: usize = 5;

enum Change<'a> {
    Admit(&'a String),
    /// It has been expelled, and perhaps disconnected.
    Readmit(&'a String),
    Expel,
}

fn listed(names: &[&str]) -> String {
    if names.len() > MOST_NAMED { count(names.len() as u64, "bank") } else { names.join(", ") }
}

impl Part<'_> {
    pub async fn run_hub(&mut self, file: &NetworkFile) {
        let (Some(&hub), Some(&escrow)) = (self.held.get("hub"), self.held.get("escrow")) else { return };
        self.attempt("admitting banks".into(), async |part| part.admit(file, hub, escrow).await).await;
        self.attempt("linking the hubs".into(), async |part| part.link(file, hub).await).await;
    }

    async fn link(&mut self, file: &NetworkFile, hub: Ref) -> Result<()> {
        let hubs = addresses(&file.hub_kernels(), "hub");
        if self.client.read::<Vec<String>>(hub, "hubs", &()).await? != hubs {
            let linked = self.client.call(hub, "link", &(&hubs,)).await;
            if self.is_done("linking the hubs", "apply the file at each other hub", linked)? {
                self.report.changed.push(format!("Linked {}.", count(hubs.len() as u64, "hub")));
            }
        }
        Ok(())
    }

    async fn admit(&mut self, file: &NetworkFile, hub: Ref, escrow: Ref) -> Result<()> {
        let members = vat_rows(&self.client, hub, "members").await?.into_iter().map(serde_json::from_value);
        let members: BTreeMap<String, String> =
            members.collect::<Result<Vec<(_, _)>, _>>()?.into_iter().collect();
        let wanted = file.banks.iter().map(|it| (it.name(), format!("{}/bank", file.members[&it.kernel])));
        let (wanted, mut changes) = (BTreeMap::from_iter(wanted), Vec::new());
        for (name, is_admitted) in self.given.admitted.clone() {
            let consequence = format!("the bank {name} has left the file. Expelling it ends its payments");
            if is_admitted && !wanted.contains_key(&name) {
                if self.apply.keep.contains(&name) {
                    self.given.admitted.remove(&name);
                } else if self.confirm(&consequence) {
                    changes.push((name, Change::Expel));
                }
            }
        }
        for (&name, address) in &wanted {
            let (change, by_hand) = match (members.get(name), self.given.admitted.get(name)) {
                (_, Some(false)) => (Change::Readmit(address), None),
                (Some(admitted), _) if admitted == address => {
                    self.given.admitted.insert(name.clone(), true);
                    continue;
                }
                (Some(other), _) => (Change::Admit(address), Some(format!("has given {name} to {other}"))),
                (None, Some(true)) => (Change::Readmit(address), Some(format!("has expelled {name}"))),
                (None, None) => (Change::Admit(address), None),
            };
            if by_hand.is_none_or(|it| self.confirm(&format!("the hub {it}, and the file undoes that"))) {
                changes.push((name.clone(), change));
            }
        }

        let client = &self.client.clone();
        let make = async |(name, change): (String, Change<'_>)| {
            let made = async {
                match change {
                    Change::Admit(address) => client.call(hub, "admit", &(&name, address)).await,
                    Change::Readmit(address) => {
                        let ledger = address.replace("/bank", "/ledger");
                        client.call::<()>(escrow, "connect_at", &(&name, ledger)).await?;
                        client.call(hub, "admit", &(&name, address)).await
                    }
                    Change::Expel => {
                        client.call::<()>(hub, "expel", &(&name,)).await?;
                        client.call::<IgnoredAny>(escrow, "disconnect", &(&name,)).await.map(drop)
                    }
                }
            };
            let made: Result<(), Error> = made.await;
            (name, !matches!(change, Change::Expel), made)
        };
        let answers: Vec<_> = stream::iter(changes).map(make).buffered(AT_ONCE).collect().await;
        for (verb, is_admission) in [("Expelled", false), ("Admitted", true)] {
            let made = answers.iter().filter(|(_, its, made)| *its == is_admission && made.is_ok());
            let names = Vec::from_iter(made.map(|(name, ..)| &name[..]));
            self.given.admitted.extend(names.iter().map(|name| (name.to_string(), is_admission)));
            self.report.changed.extend((!names.is_empty()).then(|| format!("{verb} {}.", listed(&names))));
        }
        self.given.save(self.operator).await?;
        Ok(answers.into_iter().try_for_each(|(.., made)| made)?)
    }
}
