//! `key`: this kernel's key, and its rotation with no restart.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vatkeep_node::{History, PublicKey, Withdrawn};

use crate::members::{await_saved, list_key, own};
use crate::operator::Operator;
use crate::output::{Consent, printable};

const NAMED: usize = 10;

#[derive(clap::Subcommand)]
pub enum KeyVerb {
    /// Print the public key, and the next one during a rotation
    Show,
    /// In a network with governors: replace the key, tell every member, and withdraw the old one
    Rotate(Consent),
    /// Make the next key and print it, for every member to add
    Prepare,
    /// Start using the next key, once every member has added it
    Switch(Consent),
    /// Allow backups after a rotation, once a copy of key.pem is kept off this machine
    Saved {
        /// What `vatkeep governor show FILE` prints for that copy
        key: PublicKey,
    },
}

impl KeyVerb {
    pub async fn run(self, operator: &Operator) -> Result<()> {
        let (dir, name) = (&operator.dir, &operator.config.name);
        let key = dir.key()?.public();
        let next = dir.next_key()?.map(|next| next.public());
        let is_governed = || operator.history().map(|history| history.charter.is_some());
        let withdrawal = format!("`vatkeep member set {name} --withdraw-key {key}`");
        let next = match self {
            Self::Show => {
                next.inspect(|next| eprintln!("The next key is {next}."));
                return operator.output.either(&json!({ "key": key, "next": next }), key);
            }
            Self::Saved { key: saved } => {
                ensure!(saved == key, "that is not the present key; save key.pem again");
                operator.edit(async || History::drop_earlier_keys(dir, &operator.config)).await?;
                return operator.output.either(&json!({ "key": key }), key);
            }
            Self::Prepare => {
                let next = prepare(operator).await?;
                if !is_governed()? {
                    eprintln!("Have every other member run `vatkeep member set {name} --add-key KEY`.");
                }
                if operator.config.admin_listen.is_some() {
                    eprintln!("Send remote operators a new `operator access` file.");
                }
                eprintln!("Then run `vatkeep key switch` here.");
                return operator.output.either(&json!({ "key": key, "next": next }), next);
            }
            Self::Switch(consent) => {
                let next = next.context("there is no next key; run `vatkeep key prepare` first")?;
                if is_governed()? {
                    // It may have been prepared before the kernel joined.
                    prepare(operator).await?;
                    unheard(operator).await?.inspect(|warning| eprintln!("{warning}"));
                }
                check_copies(operator, next).await?;
                consent.ask(format_args!(
                    "This deletes the present private key. A member that has not added {next}\n\
                     cannot connect until it does; its messages wait."
                ))?;
                operator.edit(async || dir.switch_key().map(drop)).await?;
                eprintln!(
                    "Now {} {withdrawal}.",
                    if is_governed()? { "run" } else { "have every member, this one too, run" }
                );
                if operator.config.copies.is_some() {
                    eprintln!("If another copy uses that key too, rotate its key first.");
                }
                next
            }
            Self::Rotate(consent) => {
                ensure!(
                    is_governed()?,
                    "with no governors, every member must add the next key; see `vatkeep key prepare`"
                );
                if operator.config.admin_listen.is_some() && next.is_none() {
                    consent.ask(
                        "This shuts out remote operators until they have a new `operator access` file.\n\
                         To avoid that, run `key prepare` and send them one first.",
                    )?;
                }
                let next = prepare(operator).await?;
                check_copies(operator, next).await?;
                unheard(operator).await?.map_or(Ok(()), |warning| consent.ask(warning))?;
                operator.edit(async || dir.switch_key().map(drop)).await?;
                if operator.config.copies.is_some() {
                    eprintln!("Once no other copy uses the old key, run {withdrawal}.");
                } else {
                    let seen = operator.history()?;
                    let mut roster = seen.in_force();
                    own(operator, &mut roster)?.keys = vec![next];
                    operator.save_roster(&seen, &roster, Withdrawn::Stay).await?;
                }
                next
            }
        };
        eprintln!(
            "Copy the new key.pem off this machine, and run `vatkeep key saved $(vatkeep governor show SAVED.pem)`\n\
             with the file that you kept. No backup is made until then."
        );
        operator.output.either(&json!({ "key": next, "old": key }), next)
    }
}

async fn prepare(operator: &Operator) -> Result<PublicKey> {
    let (seen, next) = (operator.history()?, operator.dir.prepare_key()?);
    let mut roster = seen.in_force();
    list_key(own(operator, &mut roster)?, next);
    ensure!(
        seen.withdrawn_in(&roster).iter().all(|(_, key)| *key != next),
        "the next key, {next}, was withdrawn; delete {} and prepare another",
        operator.dir.next_key_path().display()
    );
    operator.save_roster(&seen, &roster, Withdrawn::Stay).await?;
    await_saved(operator).await.map(|()| next)
}

async fn check_copies(operator: &Operator, next: PublicKey) -> Result<()> {
    if let Some(shortfall) = operator.roster_shortfall().await {
        bail!("the other copies may refuse the next key: {shortfall}");
    }
    crate::copies::ensure_none_is_stranded(operator, next).await
}

/// Tells every member of the next key. Gives a warning if none has heard, since then none can pass it on.
async fn unheard(operator: &Operator) -> Result<Option<&'static str>> {
    let (charter, key) =
        (operator.history()?.charter.context("the charter has gone")?, operator.dir.key()?.public());
    if !charter.seats().get(&operator.config.id).is_some_and(|seat| seat.card.keys.contains(&key)) {
        return Ok(Some(
            "The charter lacks the present key, so the governors must admit the new `vatkeep member card`.",
        ));
    }
    let others = charter
        .seats()
        .values()
        .filter(|it| it.is_on_the_roster() && it.card.id != operator.config.id)
        .count();
    let mut unreached = others;
    if operator.is_running().await {
        let behind = crate::charter::behind(operator).await?;
        let names = Vec::from_iter(behind.iter().take(NAMED).map(|it| &*it.name)).join(", ");
        unreached = behind.len();
        if unreached > 0 {
            eprintln!(
                "{unreached} of {others} members have yet to hear of the next key: {}.",
                printable(&names)
            );
        }
    }
    let warning =
        "No other member has heard of the next key. This kernel is shut out until one of them dials it.";
    Ok((others > 0 && unreached >= others).then_some(warning))
}
