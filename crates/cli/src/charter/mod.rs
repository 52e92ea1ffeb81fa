//! `charter`: proposing, submitting and reading the signed statements of a network that has governors.

mod governor;
mod join;
mod papers;
mod propose;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use vatkeep_api::{Code, admin::AdminRequest};
use vatkeep_charter::{Change, Charter, Standing};
use vatkeep_client::node::{NodeAnswer, NodeCommand};
use vatkeep_node::History;
use vatkeep_wire::KernelId;

pub use self::{
    governor::GovernorVerb,
    join::{Join, enter, invited, roster_under},
};
use crate::Exit;
use crate::operator::Operator;
use crate::output::{Consent, cells, count, fields, or_dash, printable};

#[derive(clap::Subcommand)]
pub enum CharterVerb {
    /// Show the network's ID, its governors, and who is suspended or expelled
    Show,
    /// List every change, in the order in which this kernel took them
    Log {
        /// Only those whose governors had been replaced without knowing of them
        #[arg(long)]
        lapsed: bool,
    },
    /// Print a change for governors to sign
    #[command(subcommand)]
    Propose(propose::Proposal),
    /// Put a signed change in force. It spreads by itself
    Submit {
        /// Copies of one proposal, whose signatures are put together. - is stdin
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Print the whole charter, for `vatkeep join`. It holds nothing secret
    Invite,
    /// Bring every member up to date now, and list those that are not. Exits 3 if there are any
    Spread,
    /// Take a stopped kernel out from under its governors. It keeps its present roster
    Leave(Consent),
}

impl CharterVerb {
    pub async fn run(self, operator: &Operator) -> Result<Exit> {
        match self {
            Self::Show => show(operator, &charter(operator)?)?,
            Self::Log { lapsed } => log(operator, &charter(operator)?, lapsed)?,
            Self::Propose(proposal) => proposal.run(operator)?,
            Self::Submit { files } => submit(operator, &files).await?,
            Self::Invite => {
                papers::print(operator.output, charter(operator)?.lacking(&[]).cloned().collect())?
            }
            Self::Leave(consent) => {
                consent.ask("This kernel will no longer hear of admissions, suspensions or withdrawn keys. Do this at every copy.")?;
                History::leave_network(&operator.dir, &operator.config)?;
                operator.output.done("This kernel has no governors.")?;
            }
            Self::Spread => {
                charter(operator)?;
                let behind = behind(operator).await?;
                if behind.is_empty() {
                    operator
                        .output
                        .either(&json!({ "rows": [], "next": null }), "Every member has this charter.")?;
                } else {
                    operator
                        .output
                        .rows(&["MAY BE BEHIND", "BECAUSE"], &behind, |it| cells![it.name, it.why])?;
                    return Ok(Exit::Unfinished);
                }
            }
        }
        Ok(Exit::Success)
    }
}

fn charter(operator: &Operator) -> Result<Charter> {
    let none =
        "this kernel's network has no governors; see `vatkeep join`, or `vatkeep charter propose found`";
    operator.history()?.charter.as_deref().cloned().context(none)
}

#[derive(Serialize)]
pub struct Behind {
    id: KernelId,
    pub name: String,
    why: String,
}

/// The members that the running kernel cannot bring to its own charter.
pub async fn behind(operator: &Operator) -> Result<Vec<Behind>> {
    let NodeAnswer::Spread(members) = operator.admin.node(NodeCommand::Spread).await? else {
        bail!("the node gave the wrong kind of answer");
    };
    let describe = |(id, why): (_, Option<String>)| Some(Behind { id, name: operator.name(id), why: why? });
    let mut behind = Vec::from_iter(members.into_iter().filter_map(describe));
    behind.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(behind)
}

fn show(operator: &Operator, charter: &Charter) -> Result<()> {
    let named = |standing| {
        Vec::from_iter(charter.seats().values().filter(|it| it.standing == standing).map(|it| &*it.card.name))
    };
    let (summary, governors) = (charter.summary(), charter.governors());
    let [active, suspended, expelled] =
        [Standing::Active, Standing::Suspended, Standing::Expelled].map(named);
    let list = |names: &[&str]| or_dash(names.first().map(|_| names.join(", ")));
    let mut lines = vec![
        ("network", summary.network.to_string()),
        ("fingerprint", summary.fingerprint.to_string()),
        ("term", charter.term().to_string()),
        ("quorum", format!("{} of {}", governors.quorum, governors.keys.len())),
    ];
    lines.extend(governors.keys.iter().map(|(name, key)| ("governor", format!("{name}={key}"))));
    lines.extend([
        ("directory", or_dash(governors.directory.as_ref())),
        ("active", count(active.len() as u64, "member")),
        ("suspended", list(&suspended)),
        ("expelled", list(&expelled)),
    ]);
    let data = json!({
        "network": summary.network, "fingerprint": summary.fingerprint, "term": charter.term(), "governors": governors,
        "active": active.len(), "suspended": suspended, "expelled": expelled,
    });
    operator.output.either(&data, fields(&lines))
}

fn log(operator: &Operator, charter: &Charter, only_lapsed: bool) -> Result<()> {
    #[derive(Serialize)]
    struct Row<'a> {
        digest: String,
        lapsed: bool,
        governors: Vec<&'a str>,
        change: &'a Change,
    }
    let all = if only_lapsed { Vec::from_iter(charter.lapsed()) } else { charter.statements().collect() };
    let rows = Vec::from_iter(all.into_iter().map(|(digest, signed)| Row {
        digest: digest.to_string(),
        lapsed: charter.find(digest).is_some_and(|(_, counts)| !counts),
        governors: charter.signers(signed),
        change: signed.change(),
    }));
    operator.output.rows(&["DIGEST", "SIGNED BY", "CHANGE"], &rows, |it| {
        let signers = it.change.author().map_or(it.governors.join(", "), |by| operator.name(by.id));
        cells![&it.digest[..12], signers, format!("{}{}", if it.lapsed { "lapsed: " } else { "" }, it.change)]
    })
}

async fn submit(operator: &Operator, files: &[PathBuf]) -> Result<()> {
    let signed = papers::read_proposal(files)?;
    ensure!(
        !matches!(signed.change(), Change::Found { .. }),
        "each founding member takes this with `vatkeep join`"
    );
    let (mut charter, done) = (charter(operator)?, printable(&signed.change().to_string()));
    if charter.find(signed.statement.digest()).is_some_and(|(_, counts)| counts) {
        operator.reload().await?;
        return crate::members::finish(
            operator,
            &format!("Nothing changed, since this was taken before: {done}."),
        )
        .await;
    }
    charter.vet(&signed)?;
    let advice = signed.change().cards().0.first().map(|card| printable(&card.name));
    charter.take(vec![signed]).refused.pop().map_or(Ok(()), Err)?;
    save(operator, &charter).await?;
    advice
        .inspect(|name| eprintln!("Send {name} the output of `vatkeep charter invite`, for `vatkeep join`."));
    crate::members::finish(operator, &format!("In force: {done}.")).await
}

/// For keys of this kernel's that were withdrawn before it joined, or by an edit of its roster.
pub async fn publish_withdrawals(operator: &Operator) -> Result<()> {
    let seen = operator.history()?;
    if seen.charter.is_some() && seen.has_unpublished_withdrawal(operator.dir.key()?.public()) {
        operator.save_roster(&seen, &seen.in_force(), vatkeep_node::Withdrawn::Stay).await?;
    }
    Ok(())
}

async fn save(operator: &Operator, charter: &Charter) -> Result<()> {
    // Only a release that reads the charter knows this question.
    let answer = operator.admin.exchange(AdminRequest::BackupRecipient).await;
    ensure!(
        !answer.is_err_and(|error| error.code == Code::BadRequest),
        "the running kernel would ignore the charter, so nothing was changed; restart it with this program"
    );
    operator.edit(async || History::save_charter(&operator.dir, charter)).await?;
    publish_withdrawals(operator).await?;
    if !operator.is_running().await {
        eprintln!("The kernel is not running, so it tells no one until it is.");
    }
    Ok(())
}
