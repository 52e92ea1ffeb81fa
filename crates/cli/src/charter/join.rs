//! `join`: puts a kernel under a network's governors, and can make it a bank of a scheme, or give it an escrow of its own. It may be repeated.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use vatkeep_charter::{Charter, Refusal};
use vatkeep_client::{Client, Options, Ref, Trust};
use vatkeep_node::{History, Roster};
use vatkeep_wire::KernelId;

use super::papers;
use crate::layout::OneCopy;
use crate::network::{self, MANDATE, Seat};
use crate::operator::Operator;
use crate::output::{Consent, count, printable};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("money").multiple(true)))]
pub struct Join {
    /// An invitation, or signed copies of a founding. - is stdin
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also set up the vats `ledger` and `bank` with the hubs of these members: all of the scheme's. It sends through the first
    #[arg(long, value_name = "MEMBER,…", value_delimiter = ',', group = "money", requires = "limit")]
    hubs: Vec<String>,
    /// How far the hubs together may move the ledger's total, net
    #[arg(long, requires = "hubs")]
    limit: Option<u64>,
    /// Also set up the vats `ledger` and `escrow` to pay by name, and let each member pay this much into the ledger, net
    #[arg(long, value_name = "LIMIT", group = "money")]
    accept: Option<u64>,
    /// The currency of the ledger, if that is new
    #[arg(long, requires = "money")]
    currency: Option<String>,
    /// The certificate authority of this kernel's client port, if it uses TLS
    #[arg(long, value_name = "FILE", env = "VATKEEP_CA")]
    ca: Option<PathBuf>,
    #[command(flatten)]
    one_copy: OneCopy,
    #[command(flatten)]
    consent: Consent,
}

impl Join {
    pub async fn run(self, operator: &Operator) -> Result<()> {
        let charter = invited(operator, &self.files)?;
        if self.accept.is_some() || self.limit.is_some() {
            operator
                .admin
                .status()
                .await
                .context("--accept and --hubs need the running kernel, so nothing was changed")?;
        }
        let history = operator.history()?;
        let roster = roster_under(&history, &charter);
        self.one_copy.check(operator, &history, &roster)?;
        let find = |name: &String| {
            roster.find(name).map(|it| it.id).with_context(|| format!("no member is named {name}"))
        };
        let hubs = self.hubs.iter().map(find).collect::<Result<Vec<_>>>()?;
        enter(operator, &charter, self.consent).await?;
        let mut done =
            format!("{} is in the network {}.", operator.name(operator.config.id), charter.network());
        if let Some(limit) = self.accept {
            let opened = self.open_bank(operator, &charter, limit).await;
            opened.context("the kernel has joined, but cannot yet pay by name; repeat this command")?;
            done += " Its ledger and escrow pay and are paid by name.";
        }
        if let Some(limit) = self.limit {
            let seated = self.take_seat(operator, &charter, &hubs, limit).await;
            seated.context("the kernel has joined, but not yet every hub; repeat this command")?;
            done += &format!(" Its bank sends through {}.", self.hubs[0]);
        }
        crate::members::finish(operator, &printable(&done)).await
    }

    async fn client(&self, operator: &Operator) -> Result<Client> {
        let trust = self.ca.as_deref().map(Trust::from_pem_file).transpose()?;
        Ok(Client::with_options(&[operator.address().await?], Options { trust, ..Options::default() }))
    }

    async fn ledger(&self, operator: &Operator, client: &Client, charter: &Charter) -> Result<Ref> {
        let ledger =
            root(operator, "ledger", vatkeep_vats::LEDGER, json!(Vec::from_iter(&self.currency))).await?;
        enrol(client, ledger, charter).await
    }

    async fn take_seat(
        &self,
        operator: &Operator,
        charter: &Charter,
        hubs: &[KernelId],
        limit: u64,
    ) -> Result<()> {
        let client = &self.client(operator).await?;
        let ledger = self.ledger(operator, client, charter).await?;
        let bank = root(operator, "bank", vatkeep_vats::BANK, json!([ledger])).await?;
        let mut used =
            BTreeSet::from_iter(network::mandates_of(client, ledger, hubs).await?.into_iter().map(|it| it.1));
        // Only now has a restored ledger its log. Until then it lists the terms of its backup.
        let mandates = crate::paging::vat_rows(client, ledger, "mandates").await?;
        // What a member may pay in for the asking is no hub's mandate.
        let may_debit = |it: &&Value| it["terms"]["debit"] != json!([]);
        used.retain(|name| {
            mandates.iter().filter(may_debit).any(|it| it["name"] == *name) || !name.starts_with("member:")
        });
        ensure!(
            used.len() < 2,
            "these hubs have different mandates, so one limit cannot cover them: {used:?}"
        );
        let mandate = used.first().map_or(MANDATE, String::as_str);
        let present = mandates.iter().find(|it| it["name"] == mandate).cloned();
        // The ledger does not say whose a revoked one was.
        let revoked = mandates.iter().filter(may_debit).filter(|it| it["revoked"] == true);
        let revoked = Vec::from_iter(revoked.map(|it| it["name"].to_string())).join(", ");
        if !revoked.is_empty() && present.as_ref().is_none_or(|it| it["revoked"] == true) {
            self.consent.ask(printable(&format!(
                "Mandates that have been revoked: {revoked}. The hubs get `{mandate}` all the same, with a position of its own."
            )))?;
        }
        // Only the limit changes in one that is there.
        let mut terms = present.map_or_else(|| network::terms(limit), |mut it| it["terms"].take());
        terms["limit"] = json!(limit);
        client.call::<Ref>(ledger, "mandate", &(mandate, terms)).await?;
        let seat = Seat { client, ledger, bank, mandate, hubs };
        // A hub that an earlier command named, and that has not connected, is shut out.
        let users = seat.users().await?;
        seat.confine_mandate(&users).await?;
        let enlist = async |&hub: &KernelId| {
            seat.enlist(hub, &users, None)
                .await
                .with_context(|| format!("cannot enlist at {}", operator.name(hub)))
        };
        // The others may be dead, so they hold up no move.
        enlist(&hubs[0]).await?;
        seat.send_through(hubs[0]).await?;
        let enlisted = futures::future::try_join_all(hubs[1..].iter().map(enlist)).await;
        enlisted.map(drop).with_context(|| format!("its bank sends through {}", self.hubs[0]))
    }

    async fn open_bank(&self, operator: &Operator, charter: &Charter, limit: u64) -> Result<()> {
        let (client, name) = (self.client(operator).await?, operator.name(operator.config.id));
        let escrow = async {
            enrol(&client, root(operator, "escrow", vatkeep_vats::ESCROW, json!([])).await?, charter).await
        };
        let (ledger, escrow) = tokio::try_join!(self.ledger(operator, &client, charter), escrow)?;
        let acceptance = client.read::<Value>(ledger, "acceptance", &()).await?;
        client.call::<()>(ledger, "accept_members", &(limit, &acceptance["credit"])).await?;
        // Whatever an operator has since made of the kernel's own mandate and connection stands.
        let own = format!("member:{name}");
        let mandates = crate::paging::vat_rows(&client, ledger, "mandates").await?;
        let is_connected = !crate::paging::vat_rows(&client, escrow, "ledgers").await?.is_empty();
        let is_new = mandates.iter().all(|it| it["name"] != own)
            && client.call::<Ref>(escrow, "teller", &json!([name, []])).await.is_err();
        if is_new {
            if is_connected && !mandates.is_empty() {
                self.consent.ask(printable(&format!(
                    "Besides any mandate that it has, the escrow gets {own}, which may debit every account without limit."
                )))?;
            }
            let terms = json!({ "debit": [[0, u64::MAX]], "limit": u64::MAX });
            client.call::<Ref>(ledger, "mandate", &(&own, terms)).await?;
        }
        match client.call::<Ref>(escrow, "payee", &(&name,)).await {
            Err(error) if !is_new && json!(error.data)["code"] == "not_allowed" => {
                eprintln!(
                    "{}",
                    printable(&format!("The escrow stays cut off from its own ledger: {}", error.message))
                );
            }
            payee => _ = payee?,
        }
        Ok(client.call(escrow, "pay_by_name", &(true,)).await?)
    }
}

/// Deploys the vat, unless the kernel has one of its name.
async fn root(operator: &Operator, vat: &str, module: &[u8], args: Value) -> Result<Ref> {
    Ok(match operator.admin.vats().await?.iter().any(|it| it.name == vat) {
        true => operator.admin.root(vat).await?,
        false => operator.admin.deploy(vat, module, &args).await?,
    })
}

async fn enrol(client: &Client, party: Ref, charter: &Charter) -> Result<Ref> {
    if let Some(directory) = &charter.governors().directory {
        let own = client.read::<Value>(party, "recovery", &()).await?;
        client.call::<()>(party, "enrol", &(own["directory"].as_str().unwrap_or(directory),)).await?;
    }
    Ok(party)
}

/// This kernel's charter, once it has taken the statements of these files.
pub fn invited(operator: &Operator, files: &[PathBuf]) -> Result<Charter> {
    let (statements, history) = (papers::read(files)?, operator.history()?);
    let mut offered = Charter::found(statements[0].clone()).context("this cannot be joined")?;
    for file in files.iter().filter(|_| files.len() > 1 && statements.len() > 1) {
        ensure!(
            papers::read(std::slice::from_ref(file))?[0].statement.digest() == offered.network(),
            "{} is no invitation to this network; give a proposal to `vatkeep charter submit`",
            file.display()
        );
    }
    let mut refused = offered.take(statements.clone()).refused;
    let charter = match history.charter.as_deref().cloned() {
        Some(mut charter) => {
            let network = charter.network();
            ensure!(
                network == offered.network(),
                "this kernel is in the network {network}; see `vatkeep charter leave`"
            );
            charter.take(statements);
            refused.retain(|it| *it == Refusal::FalseSignature);
            charter
        }
        None => offered,
    };
    refused.pop().map_or(Ok(()), Err).context("the invitation has a change that is not valid")?;
    Ok(charter)
}

/// It asks first, unless the kernel is in that network already.
pub async fn enter(operator: &Operator, charter: &Charter, consent: Consent) -> Result<()> {
    let history = operator.history()?;
    if history.charter.is_none() {
        ask(operator, &history, charter, consent)?;
    }
    super::save(operator, charter).await
}

pub fn roster_under(history: &History, charter: &Charter) -> Roster {
    let mut joined = history.clone();
    joined.charter = Some(charter.clone().into());
    joined.in_force()
}

fn ask(operator: &Operator, history: &History, charter: &Charter, consent: Consent) -> Result<()> {
    let (id, key) = (operator.config.id, operator.dir.key()?.public());
    let seat =
        charter.seats().get(&id).filter(|seat| seat.is_on_the_roster() && seat.card.keys.contains(&key));
    let card = &seat
        .context(
            "this charter does not admit this kernel and its key; send the governors `vatkeep member card`",
        )?
        .card;
    let (before, mut after) = (history.in_force(), roster_under(history, charter));
    let (known, all) = (before.by_id(), after.members.len());
    after.members.retain(|member| known.contains_key(&member.id));
    let mut lines = vec![
        format!("This joins the network {}. Check that ID with a governor.", charter.network()),
        format!("This kernel is {card}."),
        format!("From now on, who may connect to it is decided by {}.", charter.governors()),
        format!("The roster gains {}.", count((all - after.members.len()) as u64, "member")),
    ];
    lines.extend(after.changes_since(&before));
    consent.ask(Vec::from_iter(lines.iter().map(|line| printable(line))).join("\n"))
}
