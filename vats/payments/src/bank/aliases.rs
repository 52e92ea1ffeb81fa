//! Accounts' names in text, and the check of a payee's name. Both stay at the payee's bank.

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};
use vatkeep_sdk::prelude::*;

use super::{Bank, Note, RELAYED, THE_HUB, switch};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, SLICE_ROWS, answer, check_text, companion,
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

/// The same however it is cased or composed. Capitals lose what tells `ß` from `ss`, and Turkish `ı` and `İ` from `i`.
fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let capitals = String::from_iter(text.nfkd()).to_lowercase().to_uppercase().replace("I\u{307}", "I");
    capitals.chars().flat_map(char::to_lowercase).nfkc().collect()
}

/// `None` if that would not fit in a map's key.
fn spelling(key: &str) -> Option<String> {
    Some(fold(key)).filter(|it| it.len() <= 2 * MAX_TEXT_BYTES)
}

fn is_punctuation(it: char) -> bool {
    it.is_ascii_punctuation() || it.general_category_group() == GeneralCategoryGroup::Punctuation
}

/// A mark may part two words, as a hyphen does, or stand within one, as in `S.A.`. Those that `joins` picks do the latter.
fn words(name: &str, joins: fn(char) -> bool) -> Vec<String> {
    let name = name.replace(|it| joins(it) || "'’‘ʼ".contains(it), "");
    name.split(|it: char| it.is_whitespace() || is_punctuation(it))
        .filter(|it| !it.is_empty())
        .map(str::to_owned)
        .collect()
}

/// Case, punctuation and the order of words do not count.
fn compare(given: &str, held: &str) -> Likeness {
    let folded = [given, held].map(fold);
    let [given, held] = folded.each_ref().map(|name| {
        [|_| false, |it| it == '.', is_punctuation].map(|joins| {
            let mut words = words(name, joins);
            words.sort_unstable();
            words
        })
    });
    let mut names = folded.each_ref().map(|name| words(name, |_| false));
    let share =
        |[given, held]: &[Vec<String>; 2]| strsim::normalized_levenshtein(&given.join(" "), &held.join(" "));
    let in_order = share(&names);
    names.iter_mut().for_each(|words| words.sort_unstable());
    match () {
        () if given.iter().any(|it| held.contains(it)) => Likeness::Match,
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
        self.index_spelling(key);
    }

    fn index_spelling(&mut self, key: &str) {
        if let Some(plain) = spelling(key).filter(|it| it != key) {
            self.spellings.insert(&(plain, key.to_owned()), &());
        }
    }

    /// Goes through a slice of the aliases that earlier code set. Returns whether none was left.
    pub(super) fn index_spellings(&mut self) -> bool {
        let Some(after) = self.spelt.take() else { return true };
        let mut keys = Vec::from_iter(self.aliases.iter_after(Some(&after)).take(SLICE_ROWS).map(|it| it.0));
        keys.iter().for_each(|key| self.index_spelling(key));
        self.spelt = keys.pop();
        false
    }

    /// The key of the alias that is meant. Another spelling counts only if the bank has never had a second that it could be.
    fn key_of(&self, alias: &str) -> Result<String> {
        let was_set = |key: &String| {
            self.aliases.contains(key)
                || self
                    .former_holders
                    .iter_from(&(key.clone(), 0))
                    .next()
                    .is_some_and(|(it, ())| it.0 == *key)
        };
        let key = key(alias)?;
        let Some(plain) = spelling(&key).filter(|_| !was_set(&key)) else { return Ok(key) };
        let others = self.spellings.iter_from(&(plain.clone(), String::new()));
        let others = others.map_while(|((its, key), ())| (its == plain).then_some(key));
        let found = Vec::from_iter(others.chain([plain.clone()]).filter(was_set).take(2));
        Ok(found.try_into().map_or(key, |[only]: [String; 1]| only))
    }

    pub(super) fn has_had(&self, account: u64, alias: &str) -> Result<bool> {
        Ok(self.holder(alias).is_ok_and(|it| it.0 == account)
            || self.former_holders.contains(&(self.key_of(alias)?, account)))
    }

    pub(super) fn holder(&self, alias: &str) -> Result<Holder> {
        self.aliases
            .get(&self.key_of(alias)?)
            .ok_or_else(|| refusal("no_alias", format!("that bank has no alias `{alias}`")))
    }
}

pub(super) async fn change(bank: Ref<Bank>, changes: Vec<(String, Option<Holder>)>) -> Result<()> {
    ensure!(changes.len() <= MOST_AT_ONCE, "change at most {MOST_AT_ONCE} aliases in one call");
    // A bank may keep `weiß` apart from `weiss`, so only another composition of the same letters is taken to mean either.
    let is_same = |one: &str, other: &str| one.nfc().eq(other.nfc());
    let keys = bank.read(|bank| {
        let key_of = |(alias, holder): &(String, Option<Holder>)| {
            let (own, meant) = (key(alias)?, bank.key_of(alias)?);
            Ok(if holder.is_none() || is_same(&own, &meant) { meant } else { own })
        };
        changes.iter().map(key_of).collect::<Result<Vec<_>>>()
    })?;
    companion::note(
        bank,
        &Note::Aliases(keys.into_iter().zip(changes).map(|(key, it)| (key, it.1)).collect()),
    )
    .await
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
