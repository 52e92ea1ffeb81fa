//! `member`: changing the roster, with no restart.
//!
//! A card is one member's entry in a roster. It holds nothing secret.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vatkeep_node::{History, Member, PublicKey, Roster, Withdrawn};

use crate::files;
use crate::layout::OneCopy;
use crate::operator::{Operator, check_changes};
use crate::output::{Consent, Output, cells, printable};

#[derive(clap::Subcommand)]
pub enum MemberVerb {
    /// List the roster
    List,
    /// Print this kernel's ID, name, public keys and addresses, for other members to add
    Card,
    /// Add the members in a file of cards, or bring them up to date
    Add {
        /// - is stdin
        file: PathBuf,
        #[command(flatten)]
        one_copy: OneCopy,
        #[command(flatten)]
        consent: Consent,
    },
    /// Change one member's keys or addresses
    Set {
        member: String,
        #[command(flatten)]
        change: Change,
        #[command(flatten)]
        one_copy: OneCopy,
        #[command(flatten)]
        consent: Consent,
    },
    /// Lock a member out. What is owed to it is kept until it returns or is retired
    Remove {
        member: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// Have the running kernel read a roster that was edited by hand
    Reload {
        #[command(flatten)]
        one_copy: OneCopy,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Change {
    /// Also accept this key
    #[arg(long, value_name = "KEY")]
    add_key: Vec<PublicKey>,
    /// Refuse this key, and close the connections that use it
    #[arg(long, value_name = "KEY")]
    withdraw_key: Vec<PublicKey>,
    /// Replaces its addresses; give one for each copy
    #[arg(long, value_name = "HOST:PORT")]
    address: Vec<String>,
}

impl MemberVerb {
    pub async fn run(self, operator: &Operator) -> Result<()> {
        if matches!(self, Self::List) {
            return list(operator).await;
        }
        let seen = operator.history()?;
        let (mut roster, output) = (seen.in_force(), operator.output);
        let withdrawn = if matches!(self, Self::Set { .. }) { Withdrawn::MayReturn } else { Withdrawn::Stay };
        let done = match self {
            Self::List => unreachable!("it needs no history"),
            Self::Card => return print_card(output, own(operator, &mut roster)?),
            Self::Reload { one_copy } => {
                one_copy.remember(&operator.dir)?;
                operator.reload().await?;
                let history = operator.history()?;
                history.relapse.as_ref().map_or(Ok(()), |relapse| Err(anyhow::anyhow!("{relapse}")))?;
                let file = Roster::load(&operator.dir.roster_path(&operator.config))?;
                warn_of_withdrawn(&history, &file);
                for member in history.in_force().members {
                    let is_listed = |key| file.member(member.id).is_some_and(|it| it.keys.contains(key));
                    for key in member.keys.iter().filter(|key| !is_listed(key)) {
                        eprintln!(
                            "The file lacks {}'s key {key}, which another copy added and is in force.",
                            member.name
                        );
                    }
                }
                crate::charter::publish_withdrawals(operator).await?;
                return finish(operator, "The roster is in force.").await;
            }
            Self::Add { file, one_copy, consent } => {
                let mut cards = read_cards(&file)?;
                // An old card would withdraw the keys that the member has had since.
                let in_force = roster.by_id();
                for card in &cards.members {
                    ensure!(
                        seen.charter.as_ref().is_none_or(|charter| !charter.seats().contains_key(&card.id))
                            || in_force.get(&card.id) == Some(&card),
                        "the charter speaks for {}, so no card changes it here; see `vatkeep charter propose admit`",
                        card.name
                    );
                }
                leave_out_withdrawn(&seen, &mut cards);
                let done = add(&mut roster, cards.members, consent)?;
                check_changes(Some(&seen), &roster)?;
                one_copy.check(operator, &seen, &roster)?;
                spare_copies(operator, &seen.in_force(), &roster, consent).await?;
                done
            }
            Self::Set { member, change, one_copy, consent } => {
                let in_use = change.withdraw_key.contains(&operator.dir.key()?.public());
                ensure!(!in_use, "this kernel still uses that key; run `vatkeep key switch` first");
                let done = change.apply(find(&mut roster, &member)?)?;
                check_changes(Some(&seen), &roster)?;
                one_copy.check(operator, &seen, &roster)?;
                spare_copies(operator, &seen.in_force(), &roster, consent).await?;
                done
            }
            Self::Remove { member, consent } => {
                let Member { id, name, .. } = find(&mut roster, &member)?.clone();
                ensure!(id != operator.config.id, "{name} is this kernel");
                consent.ask(format_args!(
                    "{name} will be unable to connect. What waits on it goes on waiting, until it is added again or\n\
                     you run `vatkeep peer retire {id}`. References to its objects that arrive meanwhile are broken."
                ))?;
                roster.members.retain(|member| member.id != id);
                format!("Removed {name}.")
            }
        };
        operator.save_roster(&seen, &roster, withdrawn).await?;
        finish(operator, &done).await
    }
}

/// Asks before a withdrawal that may shut out one of this kernel's own copies.
pub async fn spare_copies(
    operator: &Operator,
    before: &Roster,
    after: &Roster,
    consent: Consent,
) -> Result<()> {
    match &*crate::copies::stranded_by(operator, before, after).await? {
        [] => Ok(()),
        copies => consent.ask(format_args!(
            "Copies {copies:?} may still use that key. Any that does is shut out, and must be replaced."
        )),
    }
}

async fn list(operator: &Operator) -> Result<()> {
    let roster = operator.roster_in_force().await?;
    match operator.roster().map(|saved| saved.changes_since(&roster)) {
        Ok(changes) if changes.is_empty() => {}
        Ok(changes) => eprintln!(
            "This is what the kernel enforces. Its files differ; see `vatkeep member reload`: {}",
            printable(&changes.join(" "))
        ),
        Err(error) => eprintln!("This is what the kernel enforces. Its files cannot be used: {error:#}"),
    }
    let row = |it: &Member| cells![it.name, it.id, it.addresses.join(" "), keys(it)];
    operator.output.rows(&["NAME", "ID", "ADDRESSES", "KEYS"], &roster.members, row)
}

/// A change that a failover would undo is not done. At a stopped copy it is as done as it can be.
pub async fn finish(operator: &Operator, done: &str) -> Result<()> {
    await_saved(operator).await?;
    operator.output.done(done)
}

pub async fn await_saved(operator: &Operator) -> Result<()> {
    if let Some(shortfall) = operator.roster_shortfall().await {
        ensure!(!operator.is_running().await, "{shortfall}");
        eprintln!("Note: {shortfall}.");
    }
    Ok(())
}

pub fn leave_out_withdrawn(history: &History, listed: &mut Roster) {
    warn_of_withdrawn(history, listed);
    let withdrawn: Vec<_> = history.withdrawn_in(listed).into_iter().map(|(_, key)| key).collect();
    listed.members.iter_mut().for_each(|member| member.keys.retain(|key| !withdrawn.contains(key)));
}

fn warn_of_withdrawn(history: &History, listed: &Roster) {
    for (name, key) in history.withdrawn_in(listed) {
        eprintln!(
            "The file lists {name}'s key {key}, which was withdrawn and stays so. Only `vatkeep member set {name} \
             --add-key` admits it again."
        );
    }
}

fn add(roster: &mut Roster, cards: Vec<Member>, consent: Consent) -> Result<String> {
    let describe =
        |it: &Member| printable(&format!("{} at {} with {}", it.name, it.addresses.join(" "), keys(it)));
    let (mut done, mut changes) = (Vec::new(), Vec::new());
    for card in cards {
        let named = card.name.parse::<vatkeep_wire::KernelId>().ok().filter(|id| *id != card.id);
        ensure!(named.is_none(), "the card of {} has another kernel's ID as its name", card.id);
        match roster.members.iter_mut().find(|member| member.id == card.id) {
            Some(member) if *member == card => done.push(format!("{} is up to date.", card.name)),
            Some(member) => {
                changes.push(format!("  from  {}\n  to    {}", describe(member), describe(&card)));
                done.push(format!("Updated {}.", card.name));
                *member = card;
            }
            None => {
                done.push(format!("Added {}.", card.name));
                roster.members.push(card);
            }
        }
    }
    roster.check().map_err(|mistake| anyhow::anyhow!("the roster cannot take this: {}", mistake.problem))?;
    if !changes.is_empty() {
        let changes = changes.join("\n");
        consent
            .ask(format_args!("Whoever holds a member's key acts as that member. This changes\n{changes}"))?;
    }
    Ok(done.join(" "))
}

impl Change {
    fn apply(self, member: &mut Member) -> Result<String> {
        for key in &self.withdraw_key {
            ensure!(member.keys.contains(key), "{} has no key {key}", member.name);
        }
        self.add_key.into_iter().for_each(|key| list_key(member, key));
        member.keys.retain(|key| !self.withdraw_key.contains(key));
        if !self.address.is_empty() {
            member.addresses = self.address;
        }
        Ok(format!("Updated {}.", member.name))
    }
}

/// A roster's file, or what `member card` printed, with or without `--json`.
pub fn read_cards(path: &Path) -> Result<Roster> {
    parse_cards(files::input(path), &files::read_text(path)?)
}

/// Only what one `member card` printed. A roster's file has a version, or several members.
pub fn read_card(path: &Path) -> Result<Member> {
    let text = files::read_text(path)?;
    let mut cards = parse_cards(files::input(path), &text)?.members;
    let has_version = text.parse::<toml::Table>().is_ok_and(|file| file.contains_key("version"));
    ensure!(
        cards.len() == 1 && !has_version && !path.ends_with("roster.toml"),
        "a roster's file may list keys that were withdrawn; give the signer's `member card`"
    );
    Ok(cards.remove(0))
}

fn parse_cards(path: &Path, text: &str) -> Result<Roster> {
    if !files::is_json(text) {
        return Roster::parse(path, text);
    }
    let cards = Roster::new(vec![
        serde_json::from_str(text).with_context(|| format!("{} is not a card", path.display()))?,
    ]);
    cards.check().with_context(|| path.display().to_string())?;
    Ok(cards)
}

pub fn print_card(output: Output, member: &Member) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Card<'a> {
        member: [&'a Member; 1],
    }
    output.either(member, toml::to_string(&Card { member: [member] })?.trim_end())
}

fn keys(member: &Member) -> String {
    member.keys.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ")
}

pub fn list_key(member: &mut Member, key: PublicKey) {
    if !member.keys.contains(&key) {
        member.keys.push(key);
    }
}

fn find<'a>(roster: &'a mut Roster, name_or_id: &str) -> Result<&'a mut Member> {
    let id = roster.find(name_or_id).map(|member| member.id);
    let found = roster.members.iter_mut().find(|member| Some(member.id) == id);
    found.with_context(|| format!("{name_or_id} is not on the roster; see `vatkeep member list`"))
}

pub fn own<'a>(operator: &Operator, roster: &'a mut Roster) -> Result<&'a mut Member> {
    find(roster, &operator.config.id.to_string())
}
