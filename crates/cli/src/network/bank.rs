//! A bank's part of a scheme: every hub connects its ledger, and it sends through one. `join` does the same without a file.

use anyhow::Result;
use futures::future::join_all;
use serde_json::{Value, json};
use vatkeep_client::{Client, Error, Ref};
use vatkeep_wire::KernelId;

use super::file::NetworkFile;
use super::part::Part;
use super::scheme::{self, MANDATE_REFERENCE, addresses};
use crate::paging::vat_rows;

/// Under this, [`Given`](super::given::Given) has the bank's hubs as `apply` last left them.
const JOINED: &str = "bank.join_scheme";

/// A bank's roots, and its scheme.
pub struct Seat<'a> {
    pub client: &'a Client,
    pub ledger: Ref,
    pub bank: Ref,
    pub mandate: &'a str,
    pub hubs: &'a [KernelId],
}

impl Seat<'_> {
    /// Lets every hub's escrow fetch the mandate. Returns the addresses of the escrows that use it already.
    pub async fn share_mandate(&self) -> Result<Vec<String>> {
        let escrows = addresses(self.hubs, "escrow");
        self.client.call::<()>(self.ledger, "share_mandate", &(self.mandate, escrows)).await?;
        let users = vat_rows(self.client, self.ledger, "escrows").await?;
        let users = users.iter().filter(|it| it["mandate"] == self.mandate);
        Ok(users.filter_map(|it| it["escrow"].as_str().map(str::to_owned)).collect())
    }

    pub async fn enlist(&self, hub: KernelId, users: &[String]) -> Result<(), Error> {
        let anew = !users.contains(&format!("{hub}/escrow"));
        self.client.call(self.bank, "enlist", &(format!("{hub}/hub"), anew)).await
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
        let (users, escrows) = (seat.share_mandate().await?, addresses(hubs, "escrow"));
        for user in users.iter().filter(|it| !escrows.contains(it)) {
            self.wait(format!(
                "{user} is no hub's escrow in the file, and can use the mandate `{}`; call the ledger's `revoke_mandate` \
                 and `renew_mandate`, then apply again.",
                seat.mandate
            ));
        }
        // The others may be dead, so they hold up no move.
        self.enlist(&seat, &[own], &users).await?;
        if self.given.enlisted.contains(&own) {
            self.send_through(&seat, own).await?;
        }
        self.enlist(&seat, &Vec::from_iter(hubs.iter().copied().filter(|it| *it != own)), &users).await
    }

    async fn enlist(&mut self, seat: &Seat<'_>, hubs: &[KernelId], users: &[String]) -> Result<()> {
        self.given.enlisted.retain(|hub| users.contains(&format!("{hub}/escrow")) || !hubs.contains(hub));
        let item = |hub: KernelId| format!("enlisting at {}", self.operator.name(hub));
        let due = hubs.iter().filter(|hub| !self.given.enlisted.contains(hub)).map(|&hub| (hub, item(hub)));
        let due = Vec::from_iter(due.filter(|(_, item)| !self.failed.contains(item)));
        let answers = join_all(due.iter().map(|(hub, _)| seat.enlist(*hub, users))).await;
        for ((hub, item), answer) in due.into_iter().zip(answers) {
            if self.is_done(&item, "apply the file there", answer)? {
                self.given.enlisted.insert(hub);
                self.report.changed.push(format!("Enlisted at {}.", self.operator.name(hub)));
            }
        }
        self.given.save(self.operator).await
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
