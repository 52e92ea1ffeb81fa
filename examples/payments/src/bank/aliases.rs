//! Accounts' names in text, and the check of a payee's name. Both stay at the payee's bank.

use vatkeep_sdk::prelude::*;

use super::{Bank, Note, RELAYED, THE_HUB, switch};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, answer, check_text, companion,
    hub::SwitchCalls,
    messages::{Checked, Likeness, Side},
    refusal,
};

const MOST_AT_ONCE: usize = 1000;
/// The share of a name's letters that a close match has right.
const CLOSE: f64 = 0.8;

/// What a payer learns by a check.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
#[serde(rename_all = "snake_case")]
pub enum Reveal {
    Name,
    /// The name, if the payer's is nearly right.
    #[default]
    NameIfClose,
    /// Only whether the payer's is right.
    Match,
    Nothing,
}

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct Alias {
    pub alias: String,
    pub account: u64,
    pub name: String,
    #[serde(default)]
    pub reveal: Reveal,
}

#[record]
pub(crate) struct Holder(pub(super) u64, String, Reveal);

impl Alias {
    pub(super) fn into_change(self) -> Result<(String, Option<Holder>)> {
        check_text("a name", &self.name, MAX_TEXT_BYTES)?;
        Ok((self.alias, Some(Holder(self.account, self.name, self.reveal))))
    }
}

/// People type an account number in groups, and an address in either case.
fn key(alias: &str) -> Result<String> {
    let key = String::from_iter(alias.split_whitespace()).to_lowercase();
    check_text("an alias", &key, MAX_TEXT_BYTES).map(|()| key)
}

fn words(name: &str) -> Vec<String> {
    let name = name.to_lowercase().replace(['\'', '’'], "");
    name.split(|it: char| it.is_whitespace() || it.is_ascii_punctuation())
        .filter(|it| !it.is_empty())
        .map(str::to_owned)
        .collect()
}

/// Case, punctuation and the order of words do not count.
fn compare(given: &str, held: &str) -> Likeness {
    let mut names = [words(given), words(held)];
    let share =
        |[given, held]: &[Vec<String>; 2]| strsim::normalized_levenshtein(&given.join(" "), &held.join(" "));
    let in_order = share(&names);
    names.iter_mut().for_each(|words| words.sort_unstable());
    match () {
        () if names[0] == names[1] => Likeness::Match,
        () if in_order.max(share(&names)) >= CLOSE => Likeness::CloseMatch,
        () => Likeness::NoMatch,
    }
}

impl Holder {
    pub(super) fn check(self, given: Option<&str>) -> Result<(u64, Checked)> {
        let Self(account, name, reveal) = self;
        given.map(|given| check_text("a name", given, MAX_TEXT_BYTES)).transpose()?;
        let result = match (reveal, given.map(|given| compare(given, &name))) {
            (Reveal::Nothing, _) | (_, None) => Likeness::Unchecked,
            (Reveal::Match, Some(Likeness::CloseMatch)) => Likeness::NoMatch,
            (_, Some(result)) => result,
        };
        Ok((
            account,
            Checked {
                result,
                name: (reveal == Reveal::Name || result == Likeness::CloseMatch).then_some(name),
            },
        ))
    }
}

impl Bank {
    /// With no holder, it is removed.
    pub(super) fn set_alias(&mut self, key: &str, holder: Option<&Holder>) {
        if let Some(former) =
            self.aliases.remove(key).filter(|it| holder.is_none_or(|holder| holder.0 != it.0))
        {
            self.former_holders.insert(&(key.to_owned(), former.0), &());
        }
        holder.inspect(|holder| self.aliases.insert(key, holder));
    }

    pub(super) fn has_had(&self, account: u64, alias: &str) -> Result<bool> {
        Ok(self.holder(alias).is_ok_and(|it| it.0 == account)
            || self.former_holders.contains(&(key(alias)?, account)))
    }

    pub(super) fn holder(&self, alias: &str) -> Result<Holder> {
        self.aliases
            .get(&key(alias)?)
            .ok_or_else(|| refusal("no_alias", format!("that bank has no alias `{alias}`")))
    }
}

pub(super) async fn change(bank: Ref<Bank>, changes: Vec<(String, Option<Holder>)>) -> Result<()> {
    ensure!(changes.len() <= MOST_AT_ONCE, "change at most {MOST_AT_ONCE} aliases in one call");
    let changes = changes.into_iter().map(|(alias, holder)| Ok((key(&alias)?, holder)));
    companion::note(bank, &Note::Aliases(changes.collect::<Result<_>>()?)).await
}

/// The alias and the bank.
pub(super) fn split(address: &str) -> Result<(&str, &str)> {
    check_text("an alias and its bank", address, 2 * MAX_TEXT_BYTES)?;
    let (alias, bank) =
        address.rsplit_once('@').ok_or_else(|| format!("`{address}` is not of the form ALIAS@BANK"))?;
    Ok((alias, bank.trim()))
}

pub(super) async fn look_up(bank: Ref<Bank>, to: &str, name: Option<&str>) -> Result<(Side, Checked)> {
    let (alias, ledger) = split(to)?;
    let asked = switch(bank).await?.with_expiry(PATIENCE).find(ledger, alias, name.map(str::to_owned));
    let (account, checked) = answer(THE_HUB, RELAYED, asked).await?;
    Ok((Side { ledger: ledger.to_owned(), account }, checked))
}

pub(super) fn are_same(one: &str, other: &str) -> bool {
    let [one, other] =
        [one, other].map(|to| split(to).and_then(|(alias, bank)| Ok((key(alias)?, bank))).ok());
    one.is_some() && one == other
}
