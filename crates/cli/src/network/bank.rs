//! A bank's part of a scheme: every hub connects its ledger, and it sends through one. `join` does the same without a file.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;
use vatkeep_client::{Client, Code, Error, Ref};
use vatkeep_wire::KernelId;

use super::file::{NetworkFile, Reference};
use super::part::Part;
use super::scheme::{self, MANDATE_REFERENCE, addresses};
use crate::paging::vat_rows;

/// Under this, [`Given`](super::given::Given) has the bank's hubs as `apply` last left them.
const JOINED: &str = "bank.join_scheme";
/// How long a hub that the bank does not send through has to say that it still has the bank.
const LOOKING: Duration = Duration::from_secs(5);

/// A bank's roots, and its scheme.
pub struct Seat<'a> {
    pub client: &'a Client,
    pub ledger: Ref,
    pub bank: Ref,
    pub mandate: &'a str,
    pub hubs: &'a [KernelId],
}

/// The mandate in force with which each of these hubs has connected a ledger.
pub async fn mandates_of(client: &Client, ledger: Ref, hubs: &[KernelId]) -> Result<Vec<(KernelId, String)>> {
    let of_hub = |user: &Value| {
        let hub = hubs.iter().find(|hub| user["escrow"] == format!("{hub}/escrow"))?;
        Some((*hub, user["mandate"].as_str()?.to_owned()))
    };
    Ok(vat_rows(client, ledger, "escrows").await?.iter().filter_map(of_hub).collect())
}

impl Seat<'_> {
    /// The addresses of the escrows that have connected with the mandate.
    pub async fn users(&self) -> Result<Vec<String>> {
        let users = vat_rows(self.client, self.ledger, "escrows").await?;
        let users = users.iter().filter(|it| it["mandate"] == self.mandate);
        Ok(users.filter_map(|it| it["escrow"].as_str().map(str::to_owned)).collect())
    }

    /// Lets every hub's escrow use the mandate, and none but those and the `others`. Returns false if the ledger is too old to
    /// shut any out.
    pub async fn confine_mandate(&self, others: &[String]) -> Result<bool> {
        let hubs = addresses(self.hubs, "escrow");
        let all = BTreeSet::from_iter(hubs.iter().chain(others));
        match self.client.call::<()>(self.ledger, "confine_mandate", &(self.mandate, all)).await {
            Err(error) if error.code == Code::NoSuchMethod => {
                self.client.call::<()>(self.ledger, "share_mandate", &(self.mandate, hubs)).await?;
                Ok(false)
            }
            confined => Ok(confined.map(|()| true)?),
        }
    }

    /// It changes nothing at a hub that has the bank already, and fails at one that has it no longer, or not as `name`.
    pub async fn enlist(&self, hub: KernelId, users: &[String], name: Option<&str>) -> Result<(), Error> {
        let (anew, hub) = (!users.contains(&format!("{hub}/escrow")), format!("{hub}/hub"));
        match self.client.call(self.bank, "enlist", &(&hub, anew, name)).await {
            // A bank that has yet to be upgraded takes no name.
            Err(error) if error.code == Code::BadArguments => {
                self.client.call(self.bank, "enlist", &(hub, anew)).await
            }
            enlisted => enlisted,
        }
    }

    pub async fn send_through(&self, hub: KernelId) -> Result<(), Error> {
        self.client.call(self.bank, "join_scheme", &(format!("{hub}/hub"), addresses(self.hubs, "hub"))).await
    }
}

impl Part<'_> {
    pub async fn run_bank(&mut self, file: &NetworkFile, bank: &scheme::Bank) {
        self.attempt("joining the hubs".into(), async |part| part.join_hubs(file, bank).await).await;
    }

    async fn join_hubs(&mut self, file: &NetworkFile, entry: &scheme::Bank) -> Result<()> {
        let [Some(&ledger), Some(&bank), Some(_)] =
            ["ledger", "bank", MANDATE_REFERENCE].map(|name| self.held.get(name))
        else {
            return Ok(());
        };
        let (client, hubs, own) = (&self.client.clone(), &file.hub_kernels(), file.hub_of(entry));
        let seat = Seat { client, ledger, bank, mandate: entry.mandate(), hubs };
        if !self.may_reconnect(&seat).await? {
            return Ok(());
        }
        self.confine_mandate(&seat).await?;
        let users = seat.users().await?;
        // The others may be dead, so they hold up no move.
        if self.enlist(&seat, entry, &[own], &users, false).await? {
            self.send_through(&seat, own).await?;
        }
        let others = Vec::from_iter(hubs.iter().copied().filter(|it| *it != own));
        self.enlist(&seat, entry, &others, &users, true).await.map(drop)
    }

    /// To share the mandate with a hub that has had the bank undoes whatever took that from it.
    async fn may_reconnect(&mut self, seat: &Seat<'_>) -> Result<bool> {
        let users = seat.users().await?;
        let (used, mut agrees) = (mandates_of(seat.client, seat.ledger, seat.hubs).await?, true);
        for hub in seat.hubs.iter().filter(|hub| !users.contains(&format!("{hub}/escrow"))) {
            let change = match used.iter().find(|it| it.0 == *hub) {
                Some((_, other)) => format!("was connected with the mandate `{other}`"),
                None if self.given.enlisted.contains(hub) => "has lost its use of the ledger".into(),
                None => continue,
            };
            let (name, own) = (self.operator.name(*hub), seat.mandate);
            agrees &= self.confirm(&format!("{name} {change}, and the file connects it with `{own}`"));
        }
        Ok(agrees)
    }

    /// A kernel that one of the file's references gives it to may go on using it.
    async fn confine_mandate(&mut self, seat: &Seat<'_>) -> Result<()> {
        let gives_it = |it: &Reference| {
            (&it.vat[..], it.method.as_deref()) == ("ledger", Some("mandate"))
                && json!(it.args)[0] == seat.mandate
        };
        let takers =
            self.wanted.references.values().filter(|it| gives_it(it.0)).flat_map(|it| it.1.iter().copied());
        let (takers, hubs) = (Vec::from_iter(takers), addresses(seat.hubs, "escrow"));
        let (mut others, mut ended) = (addresses(&takers, "escrow"), Vec::new());
        for user in BTreeSet::from_iter(seat.users().await?).into_iter().filter(|it| !hubs.contains(it)) {
            let stray =
                format!("{user} is no hub's escrow in the file, and can use the mandate `{}`", seat.mandate);
            let is_taker = takers.iter().any(|it| user.starts_with(&format!("{it}/")));
            match is_taker || !self.confirm(&format!("{stray}. The file ends that")) {
                true => others.push(user),
                false => ended.push(format!("Ended the use of the mandate by {user}.")),
            }
        }
        match seat.confine_mandate(&others).await? {
            true => self.report.changed.extend(ended),
            false => self.wait(
                "the vat ledger cannot keep its mandate to the file's hubs; see `vatkeep vat upgrade`."
                    .into(),
            ),
        }
        Ok(())
    }

    /// Asks each hub anew, and returns whether all have the bank. If they `may_be_away`, one that had it need not answer.
    async fn enlist(
        &mut self,
        seat: &Seat<'_>,
        entry: &scheme::Bank,
        hubs: &[KernelId],
        users: &[String],
        may_be_away: bool,
    ) -> Result<bool> {
        self.given.enlisted.retain(|hub| users.contains(&format!("{hub}/escrow")) || !hubs.contains(hub));
        let due = hubs.iter().map(|&hub| (hub, format!("enlisting at {}", self.operator.name(hub))));
        let due = Vec::from_iter(due.filter(|(_, item)| !self.failed.contains(item)));
        let ask = async |&(hub, _): &(KernelId, String)| {
            let enlisting = seat.enlist(hub, users, Some(entry.name()));
            if !may_be_away || !self.given.enlisted.contains(&hub) {
                return Some(enlisting.await);
            }
            let is_refusal = |error: &Error| error.code == Code::Threw && json!(error.data)["repeat"] != true;
            timeout(LOOKING, enlisting).await.ok().filter(|it| it.as_ref().err().is_none_or(is_refusal))
        };
        let (answers, mut count) = (join_all(due.iter().map(ask)).await, 0);
        for ((hub, item), answer) in due.into_iter().zip(answers) {
            let name = self.operator.name(hub);
            let Some(answer) = answer else {
                self.report
                    .unchecked
                    .insert(format!("{name} is away, so it cannot be checked that it still has this bank."));
                self.failed.insert(item);
                continue;
            };
            if self.is_done(&item, "apply the file there", answer)? {
                count += 1;
                self.report
                    .changed
                    .extend(self.given.enlisted.insert(hub).then(|| format!("Enlisted at {name}.")));
            }
        }
        self.given.save(self.operator).await.map(|()| count == hubs.len())
    }

    async fn send_through(&mut self, seat: &Seat<'_>, hub: KernelId) -> Result<()> {
        let (name, present) =
            (self.operator.name(hub), self.client.read::<Value>(seat.bank, "hubs", &()).await?);
        let wanted = json!({ "hub": format!("{hub}/hub"), "hubs": addresses(seat.hubs, "hub") });
        let item = format!("sending through {name}");
        if present != wanted {
            let last = self.given.values.get(JOINED).map_or(&Value::Null, |it| &it["hub"]);
            let is_by_hand = ![&Value::Null, last, &wanted["hub"]].contains(&&present["hub"]);
            let moved = format!(
                "the bank was told to send through {}, and the file makes that {name}",
                present["hub"]
            );
            if self.failed.contains(&item) || is_by_hand && !self.confirm(&moved) {
                return Ok(());
            }
            if !self.is_done(&item, "apply the file there", seat.send_through(hub).await)? {
                return Ok(());
            }
            self.report.changed.push(match seat.hubs.len() {
                1 => format!("The bank sends through {name}."),
                all => format!("The bank sends through {name}, and is paid through {all} hubs."),
            });
        }
        self.given.values.insert(JOINED.into(), wanted);
        self.given.save(self.operator).await
    }
}
