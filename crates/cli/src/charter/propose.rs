//! `charter propose`: drafts a change from what this kernel knows. Any member may, since only signatures count.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use vatkeep_charter::{Change, Governors, Motion, Signed};
use vatkeep_node::{PublicKey, random};
use vatkeep_wire::KernelId;

use super::{charter, papers};
use crate::members::read_cards;
use crate::operator::Operator;
use crate::output::printable;

#[derive(clap::Subcommand)]
pub enum Proposal {
    /// Give governors to the members of this kernel's roster
    Found {
        #[arg(long = "governor", value_name = "NAME=KEY", required = true, value_parser = governor)]
        governors: Vec<(String, PublicKey)>,
        #[command(flatten)]
        rules: Rules,
    },
    /// Admit the kernel of a card, or replace all of a member's keys and addresses
    Admit {
        /// - is stdin
        card: PathBuf,
        /// The file is a network file, and this is the kernel of it
        #[arg(long, value_name = "NAME")]
        kernel: Option<String>,
    },
    /// Shut a member out. What is owed to it is kept
    Suspend { member: String },
    /// End a suspension
    Reinstate { member: String },
    /// Have every kernel retire a member, for good
    Expel { member: String },
    /// Change the governors, their quorum or their directory
    Governors {
        /// Add a governor, or replace its key
        #[arg(long, value_name = "NAME=KEY", value_parser = governor)]
        add: Vec<(String, PublicKey)>,
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        #[command(flatten)]
        rules: Rules,
    },
    /// Put a change that has lapsed to the present governors
    Again {
        /// As `vatkeep charter log --lapsed` shows it
        digest: String,
    },
}

#[derive(clap::Args)]
pub struct Rules {
    /// How many governors must sign each change. At the founding, the default is more than half
    #[arg(long, value_name = "NUMBER")]
    quorum: Option<u32>,
    /// The directory vat at which `vatkeep join` enrols a newcomer's ledger and escrow
    #[arg(long, value_name = "MEMBER/VAT")]
    directory: Option<String>,
}

fn governor(text: &str) -> Result<(String, PublicKey)> {
    let (name, key) = text.split_once('=').context("write NAME=KEY")?;
    let is_plain =
        (1..=64).contains(&name.len()) && name.chars().all(|it| it.is_alphanumeric() || "-_. ".contains(it));
    ensure!(is_plain, "a governor's name has 1 to 64 bytes: letters, digits, spaces, -, _ and .");
    Ok((name.into(), key.parse()?))
}

fn by_name(governors: Vec<(String, PublicKey)>) -> Result<BTreeMap<String, PublicKey>> {
    let (given, keys) = (governors.len(), BTreeMap::from_iter(governors));
    ensure!(keys.len() == given, "two governors have one name");
    Ok(keys)
}

fn member(operator: &Operator, name_or_id: &str) -> Result<KernelId> {
    let names = operator.history()?.names();
    let found =
        name_or_id.parse().ok().or_else(|| Some(names.into_iter().find(|(_, name)| name == name_or_id)?.0));
    found.with_context(|| format!("{name_or_id} is not on the roster; see `vatkeep member list`"))
}

impl Rules {
    fn over(self, before: Governors, operator: &Operator) -> Result<Governors> {
        let address = |text: String| {
            let parts = text.rsplit_once('/').filter(|(_, vat)| !vat.is_empty());
            let (kernel, vat) = parts.context("write --directory as MEMBER/VAT")?;
            member(operator, kernel).map(|id| format!("{id}/{vat}"))
        };
        let directory = self.directory.map(address).transpose()?.or(before.directory);
        Ok(Governors { quorum: self.quorum.unwrap_or(before.quorum), directory, keys: before.keys })
    }
}

impl Proposal {
    pub fn run(self, operator: &Operator) -> Result<()> {
        let proposal = self.draft(operator)?;
        let last =
            if proposal.statement.network.is_some() { "charter submit` at any" } else { "join` at every" };
        eprintln!("A proposal to {}.", printable(&proposal.change().to_string()));
        eprintln!(
            "Have governors run `vatkeep governor sign` on it. Then give it to `vatkeep {last} member."
        );
        papers::print(operator.output, vec![proposal])
    }

    fn draft(self, operator: &Operator) -> Result<Signed> {
        let nonce = u32::from_le_bytes(random());
        let motion = match self {
            Self::Found { governors, rules } => {
                let history = operator.history()?;
                ensure!(history.charter.is_none(), "this kernel's network has governors already");
                let mut members = history.in_force().members;
                members.retain(|member| !history.is_retired(member.id));
                let (quorum, keys) = (governors.len() as u32 / 2 + 1, by_name(governors)?);
                let governors = rules.over(Governors { quorum, keys, directory: None }, operator)?;
                let founding = Signed::new(None, nonce, Change::Found { governors, members });
                return founding.check_form().map(|()| founding).map_err(|why| anyhow!(why));
            }
            Self::Again { digest } => {
                let charter = charter(operator)?;
                let found = charter.lapsed().filter(|(its, _)| its.to_string().starts_with(&digest));
                let one = Vec::from_iter(found).try_into().ok();
                let [(_, signed)] =
                    one.context("that is not one of the digests in `vatkeep charter log --lapsed`")?;
                return Ok(Signed { signatures: BTreeMap::new(), ..signed.clone() });
            }
            Self::Admit { card, kernel } => {
                let [card] = match kernel {
                    Some(name) => [crate::network::card(&card, &name)?],
                    None => read_cards(&card)?.members.try_into().ok().context("admit one card at a time")?,
                };
                vatkeep_node::check_member(&card, None)?;
                Motion::Admit(card)
            }
            Self::Suspend { member: name } => Motion::Suspend(member(operator, &name)?),
            Self::Reinstate { member: name } => Motion::Reinstate(member(operator, &name)?),
            Self::Expel { member: name } => Motion::Expel(member(operator, &name)?),
            Self::Governors { add, remove, rules } => {
                let mut governors = rules.over(charter(operator)?.governors().clone(), operator)?;
                for name in remove {
                    governors.keys.remove(&name).with_context(|| format!("{name} is not a governor"))?;
                }
                governors.keys.extend(by_name(add)?);
                Motion::Appoint(governors)
            }
        };
        Ok(charter(operator)?.propose(motion, nonce)?)
    }
}
