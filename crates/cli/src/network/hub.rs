//! A hub's part of a scheme: its links to the other hubs, and its members.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use vatkeep_client::{Code, Error, Ref};

use super::dropped::Pass;
use super::file::NetworkFile;
use super::part::Part;
use super::scheme::addresses;
use crate::output::count;
use crate::paging::vat_rows;

/// Each call waits for the directory.
const AT_ONCE: usize = 100;
const MOST_NAMED: usize = 5;

/// As the hub's `admissions` says.
#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Admission {
    Admitted,
    Absent,
    Expelled,
    Taken(String),
    Refused(String),
}

/// A bank of the file, as the hub and its escrow have it.
struct Standing {
    name: String,
    bank: String,
    admission: Admission,
    is_disconnected: bool,
}

impl Standing {
    /// What the file would undo, if anything.
    fn act(&self) -> Option<String> {
        let name = &self.name;
        match &self.admission {
            Admission::Taken(other) => Some(format!("has given {name} to {other}")),
            Admission::Expelled => Some(format!("has expelled {name}")),
            _ => self.is_disconnected.then(|| format!("has disconnected {name}")),
        }
    }
}

fn listed(names: &[&str]) -> String {
    if names.len() > MOST_NAMED { count(names.len() as u64, "bank") } else { names.join(", ") }
}

impl Part<'_> {
    pub async fn run_hub(&mut self, file: &NetworkFile) {
        let (Some(&hub), Some(&escrow)) = (self.held.get("hub"), self.held.get("escrow")) else { return };
        self.attempt("admitting banks".into(), async |part| part.admit(hub, escrow).await).await;
        self.attempt("linking the hubs".into(), async |part| part.link(file, hub).await).await;
    }

    async fn link(&mut self, file: &NetworkFile, hub: Ref) -> Result<()> {
        let hubs = addresses(&file.hub_kernels(), "hub");
        if self.client.read::<Vec<String>>(hub, "hubs", &()).await? != hubs {
            let linked = self.client.call(hub, "link", &(&hubs,)).await;
            if !self.is_done("linking the hubs", "apply the file at each other hub", linked)? {
                return Ok(());
            }
            self.report.changed.push(format!("Linked {}.", count(hubs.len() as u64, "hub")));
        }
        self.is_linked = true;
        self.open_by_name(self.wanted.vats[&"hub".to_owned()], Pass::Later).await;
        Ok(())
    }

    async fn standings(&self, hub: Ref, escrow: Ref) -> Result<Vec<Standing>, Error> {
        let mut standings = Vec::new();
        for banks in Vec::from_iter(self.wanted.banks.clone()).chunks(AT_ONCE) {
            let names = Vec::from_iter(banks.iter().map(|it| &it.0));
            let admissions: Vec<Admission> = self.client.read(hub, "admissions", &(banks,)).await?;
            let disconnected: Vec<bool> = self.client.read(escrow, "disconnected", &(names,)).await?;
            let all = banks.iter().cloned().zip(admissions).zip(disconnected);
            standings.extend(all.map(|(((name, bank), admission), is_disconnected)| Standing {
                name,
                bank,
                admission,
                is_disconnected,
            }));
        }
        Ok(standings)
    }

    /// If the hub would refuse one of the file's banks, no member changes.
    async fn admit(&mut self, hub: Ref, escrow: Ref) -> Result<()> {
        let standings = match self.standings(hub, escrow).await {
            Err(error) if error.code == Code::NoSuchMethod => {
                self.wait(
                    "the vats escrow and hub cannot say how their banks stand; see `vatkeep vat upgrade`."
                        .into(),
                );
                return Ok(());
            }
            standings => standings?,
        };
        let mut is_refused = false;
        for Standing { name, admission, .. } in &standings {
            if let Admission::Refused(why) = admission {
                self.wait(format!(
                    "the hub cannot admit {name}, since {why}; put the file right. No member was changed."
                ));
                is_refused = true;
            }
        }
        if is_refused {
            return Ok(());
        }
        let incarnation = self.operator.admin.status().await?.incarnation;

        let mut leaving = Vec::new();
        for (name, is_admitted) in self.given.admitted.clone() {
            if is_admitted && !self.wanted.banks.contains_key(&name) {
                if self.apply.keep.contains(&name) {
                    self.given.admitted.remove(&name);
                } else if self
                    .confirm(&format!("the bank {name} has left the file. Expelling it ends its payments"))
                {
                    leaving.push(name);
                }
            }
        }
        // To `admit` those has the hub remember that a file has named them, even through a restore.
        let (mut coming, enlisted) = (Vec::new(), vat_rows(&self.client, hub, "enlisted").await?);
        let enlisted = BTreeSet::from_iter(enlisted.iter().filter_map(|it| it.as_str()));
        for it in standings {
            // A restore takes this list back, and not what the hub has been told since.
            let is_own_act = self.given.expelled.get(&it.name) == Some(&incarnation)
                && it.admission == Admission::Expelled;
            if is_own_act
                || it
                    .act()
                    .is_none_or(|act| self.confirm(&format!("the hub {act}, and the file undoes that")))
            {
                self.given.admitted.insert(it.name.clone(), true);
                let is_due =
                    it.admission != Admission::Admitted || it.is_disconnected || enlisted.contains(&*it.name);
                coming.extend(is_due.then_some(it));
            }
        }
        self.given.save(self.operator).await?;

        let client = &self.client.clone();
        let expel = async |name: &String| {
            // It fails while another hub is away, though it has taken effect here.
            let expelled = client.call::<()>(hub, "expel", &(name,)).await;
            expelled.and(client.call::<IgnoredAny>(escrow, "disconnect", &(name,)).await.map(drop))
        };
        let (expelled, failure) = self.change_all("Expelled", &leaving, |it| it, expel).await;
        for name in expelled {
            self.given.admitted.insert(name.clone(), false);
            self.given.expelled.insert(name.clone(), incarnation);
        }
        let admit = async |Standing { name, bank, is_disconnected, .. }: &Standing| {
            if *is_disconnected {
                client.call::<()>(escrow, "connect_at", &(name, bank.replace("/bank", "/ledger"))).await?;
            }
            client.call(hub, "admit", &(name, bank)).await
        };
        let (admitted, other) = self.change_all("Admitted", &coming, |it| &it.name, admit).await;
        admitted.into_iter().for_each(|name| _ = self.given.expelled.remove(name));
        self.given.save(self.operator).await?;
        let remedy = "apply the file at each bank that has come back";
        self.is_done("admitting banks", remedy, other.map_or(Ok(()), Err))?;
        Ok(failure.map_or(Ok(()), Err)?)
    }

    /// Returns the names of those for which it has worked, and the first failure.
    async fn change_all<'b, T>(
        &mut self,
        verb: &str,
        banks: &'b [T],
        name_of: impl Fn(&T) -> &String,
        change: impl AsyncFn(&T) -> Result<(), Error>,
    ) -> (Vec<&'b String>, Option<Error>) {
        let answers: Vec<_> = stream::iter(banks).map(|it| change(it)).buffered(AT_ONCE).collect().await;
        let names =
            Vec::from_iter(banks.iter().zip(&answers).filter(|it| it.1.is_ok()).map(|it| name_of(it.0)));
        let shown = Vec::from_iter(names.iter().map(|it| &it[..]));
        self.report.changed.extend((!names.is_empty()).then(|| format!("{verb} {}.", listed(&shown))));
        (names, answers.into_iter().find_map(Result::err))
    }
}
