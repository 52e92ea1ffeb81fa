//! `join`: puts a kernel under a network's governors, and can ready it to pay and be paid by name. It may be repeated.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use vatkeep_charter::{Charter, Refusal};
use vatkeep_client::{Client, Options, Ref, Trust};
use vatkeep_node::{History, Roster};

use super::papers;
use crate::layout::OneCopy;
use crate::operator::Operator;
use crate::output::{Consent, count, printable};

#[derive(clap::Args)]
pub struct Join {
    /// An invitation, or signed copies of a founding. - is stdin
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Also set up the vats `ledger` and `escrow` to pay by name, and let each member pay this much into the ledger, net
    #[arg(long, value_name = "LIMIT")]
    accept: Option<u64>,
    /// The currency of the ledger, if that is new
    #[arg(long, requires = "accept")]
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
        if self.accept.is_some() {
            operator
                .admin
                .status()
                .await
                .context("--accept needs the running kernel, so nothing was changed")?;
        }
        let history = operator.history()?;
        self.one_copy.check(operator, &history, &roster_under(&history, &charter))?;
        enter(operator, &charter, self.consent).await?;
        let mut done =
            format!("{} is in the network {}.", operator.name(operator.config.id), charter.network());
        if let Some(limit) = self.accept {
            let opened = self.open_bank(operator, &charter, limit).await;
            opened.context("the kernel has joined, but cannot yet pay by name; repeat this command")?;
            done += " Its ledger and escrow pay and are paid by name.";
        }
        crate::members::finish(operator, &printable(&done)).await
    }

    async fn open_bank(&self, operator: &Operator, charter: &Charter, limit: u64) -> Result<()> {
        let (admin, name) = (&operator.admin, operator.name(operator.config.id));
        let trust = self.ca.as_deref().map(Trust::from_pem_file).transpose()?;
        let client =
            Client::with_options(&[operator.address().await?], Options { trust, ..Options::default() });
        let running = admin.vats().await?;
        let party = async |vat: &str, module: &[u8], args: Value| -> Result<Ref> {
            let root = match running.iter().any(|it| it.name == vat) {
                true => admin.root(vat).await?,
                false => admin.deploy(vat, module, &args).await?,
            };
            if let Some(directory) = &charter.governors().directory {
                let own = client.read::<Value>(root, "recovery", &()).await?;
                client.call::<()>(root, "enrol", &(own["directory"].as_str().unwrap_or(directory),)).await?;
            }
            Ok(root)
        };
        let (ledger, escrow) = tokio::try_join!(
            party("ledger", vatkeep_vats::LEDGER, json!(Vec::from_iter(&self.currency))),
            party("escrow", vatkeep_vats::ESCROW, json!([])),
        )?;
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
