//! Accounts' names in text, and the check of a payee's name. Both stay at the payee's bank.

use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};
use vatkeep_sdk::prelude::*;
use vatkeep_spelling::fold;

use super::{Bank, OrderKey, THE_HUB, switch, waits};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, check_text, has_code,
    hub::SwitchCalls,
    messages::{Checked, Found, Likeness, Relayed, Side},
    ms_since,
    parts::{MOST_LISTED, pack},
    refusal,
};

pub(super) const NO_ALIAS: &str = "no_alias";
/// Of the names in one message that do not match. To tell how close one is takes long.
const MOST_COMPARED: usize = 16;
/// The share of a name's letters that a close match has right.
const CLOSE: f64 = 0.8;

/// An alias in a list, without its bank, and the name that it must match.
pub(super) type Sought<'a> = (&'a str, Option<&'a str>);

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
    /// The account that it is to be moved from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<u64>,
}

#[record]
#[derive(Clone)]
pub(crate) struct Holder(pub(super) u64, pub(super) String, pub(super) Reveal);

pub(super) fn key(alias: &str) -> Result<String> {
    let key = vatkeep_spelling::key(alias);
    check_text("an alias", &key, MAX_TEXT_BYTES).map(|()| key)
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
fn is_match(given: &str, held: &str) -> bool {
    if given.eq_ignore_ascii_case(held) {
        return true;
    }
    let [given, held] = [given, held].map(fold).map(|name| {
        [|_| false, |it| it == '.', is_punctuation].map(|joins| {
            let mut words = words(&name, joins);
            words.sort_unstable();
            words
        })
    });
    given.iter().any(|it| held.contains(it))
}

fn compare(given: &str, held: &str) -> Likeness {
    if is_match(given, held) {
        return Likeness::Match;
    }
    let mut names = [given, held].map(|name| words(&fold(name), |_| false));
    let share =
        |[given, held]: &[Vec<String>; 2]| strsim::normalized_levenshtein(&given.join(" "), &held.join(" "));
    let in_order = share(&names);
    names.iter_mut().for_each(|words| words.sort_unstable());
    if in_order.max(share(&names)) >= CLOSE { Likeness::CloseMatch } else { Likeness::NoMatch }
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
    pub(super) fn has_had(&self, account: u64, alias: &str) -> Result<bool> {
        Ok(self.holder(alias).is_ok_and(|it| it.0 == account)
            || self.former_holders.contains(&(self.key_of(alias)?, account)))
    }

    /// A list that cannot be read gets an empty one, since the others may be other banks'.
    pub(super) fn accounts_of(&self, lists: &[Bytes]) -> Vec<Bytes> {
        let read =
            |list| postcard::from_bytes::<Vec<Sought<'_>>>(list).ok().filter(|it| it.len() <= MOST_LISTED);
        let lists = Vec::from_iter(lists.iter().map(|it| read(it).unwrap_or_default()));
        let holders = self.aliases.get_many(lists.iter().flatten().map(|it| key(it.0).unwrap_or_default()));
        vatkeep_sdk::declare_items(holders.len());
        let (mut holders, mut comparisons) = (holders.into_iter(), 0..MOST_COMPARED);
        let has_clashes = self.has_clashes();
        let mut find = |&(alias, given): &Sought<'_>| {
            let holder = holders.next().flatten().filter(|_| !has_clashes);
            let is_quick = holder.as_ref().is_some_and(|it| given.is_none_or(|given| given == it.1));
            // Its payer then asks for it alone.
            if !is_quick && is_spent() {
                return Found::Unsaid;
            }
            let holder = match holder.map_or_else(|| self.holder(alias), Ok) {
                Ok(holder) => holder,
                Err(error) if has_code(&error, &[NO_ALIAS]) => return Found::NoAlias,
                Err(_) => return Found::Unsaid,
            };
            let may_match =
                |given| holder.2 != Reveal::Nothing && check_text("", given, MAX_TEXT_BYTES).is_ok();
            if given.is_none_or(|given| may_match(given) && is_match(given, &holder.1)) {
                return Found::Account(holder.0);
            }
            let checked = comparisons.next().and_then(|_| holder.check(given).ok());
            checked.map_or(Found::Unsaid, |(_, it)| Found::Another(it.result, it.name))
        };
        lists.iter().map(|list| pack(&Vec::from_iter(list.iter().map(&mut find)))).collect()
    }

    pub(super) fn holder(&self, alias: &str) -> Result<Holder> {
        let key = self.key_of(alias)?;
        self.check_no_clash(&key)?;
        self.aliases.get(&key).ok_or_else(|| no_alias(alias))
    }
}

pub(super) fn no_alias(alias: &str) -> Error {
    refusal(NO_ALIAS, format!("that bank has no alias `{alias}`"))
}

/// The alias and the bank.
pub(super) fn split(address: &str) -> Result<(&str, &str)> {
    check_text("an alias and its bank", address, 2 * MAX_TEXT_BYTES)?;
    let (alias, bank) =
        address.rsplit_once('@').ok_or_else(|| format!("`{address}` is not of the form ALIAS@BANK"))?;
    Ok((alias, bank.trim()))
}

/// If it is slow, that is noted of the order that it is for.
pub(super) async fn look_up(
    bank: Ref<Bank>,
    to: &str,
    name: Option<&str>,
    order: Option<&OrderKey>,
) -> Result<(Side, Checked)> {
    let (alias, ledger) = split(to)?;
    let began = Moment::now();
    let asked = switch(bank).await?.with_expiry(PATIENCE).find(ledger, alias, name.map(str::to_owned));
    let (account, Relayed { result, name, waited_ms }) = super::hubs::relayed(bank, asked).await?;
    if let Some(key) = order {
        let banks_ms = waited_ms.unwrap_or(0);
        waits::note(bank, key, ledger, waits::LOOK_UP, banks_ms);
        waits::note(bank, key, THE_HUB, waits::RELAY, ms_since(began).saturating_sub(banks_ms));
    }
    Ok((Side { ledger: ledger.to_owned(), account }, Checked { result, name }))
}

pub(super) fn are_same(one: &str, other: &str) -> bool {
    let [one, other] =
        [one, other].map(|to| split(to).and_then(|(alias, bank)| Ok((key(alias)?, bank))).ok());
    one.is_some() && one == other
}
