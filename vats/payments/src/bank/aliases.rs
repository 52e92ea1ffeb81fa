//! Accounts' names in text, and the check of a payee's name. Both stay at the payee's bank.

use std::collections::BTreeMap;

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};
use vatkeep_sdk::prelude::*;

use super::{Bank, Note, OrderKey, THE_HUB, switch, waits};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, SLICE_ROWS, check_text, companion, declare_rows, for_now, has_code,
    hub::SwitchCalls,
    messages::{Checked, Found, Likeness, Relayed, Side},
    ms_since,
    parts::{MOST_LISTED, pack},
    refusal,
};

const TAKEN: &str = "alias_taken";
const NO_ALIAS: &str = "no_alias";
/// Of the names in one message that do not match. To tell how close one is takes long.
const MOST_COMPARED: usize = 16;
const MOST_AT_ONCE: usize = 1000;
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
pub(crate) struct Holder(pub(super) u64, String, Reveal);

/// A row of a load. The log keeps it by position, and takes a thousand in one crank, which has no fuel to spell them.
#[record]
#[derive(Clone)]
pub(crate) struct Row {
    key: String,
    /// Its plainest spelling, unless that is the key.
    plain: Option<String>,
    holder: Holder,
    moved_from: Option<u64>,
}

impl Row {
    fn spelling(&self) -> &str {
        self.plain.as_ref().unwrap_or(&self.key)
    }
}

/// People type an account number in groups, and an address in either case.
fn key(alias: &str) -> Result<String> {
    let key = match alias.bytes().all(|it| it.is_ascii_graphic()) {
        true => alias.to_ascii_lowercase(),
        false => String::from_iter(alias.split_whitespace()).to_lowercase(),
    };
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
    /// With no holder, it is removed.
    pub(super) fn set_alias(&mut self, key: &str, holder: Option<&Holder>) {
        self.set_holder(key, holder);
        self.index_spelling(key);
    }

    fn set_holder(&mut self, key: &str, holder: Option<&Holder>) {
        self.note_leaving(key, holder);
        self.aliases.set_many([(key.to_owned(), holder)]);
    }

    fn note_leaving(&mut self, key: &str, holder: Option<&Holder>) {
        if let Some(former) = self.aliases.get(key).filter(|it| holder.is_none_or(|holder| holder.0 != it.0))
        {
            self.former_holders.insert(&(key.to_owned(), former.0), &());
        }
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
        let found = Vec::from_iter(self.keys_spelt(&plain).filter(was_set).take(2));
        Ok(found.try_into().map_or(key, |[only]: [String; 1]| only))
    }

    /// Every key that may have this plainest spelling.
    fn keys_spelt(&self, plain: &str) -> impl Iterator<Item = String> {
        let others = self.spellings.iter_from(&(plain.to_owned(), String::new()));
        let others = others.map_while(move |((its, key), ())| (its == plain).then_some(key));
        others.chain([plain.to_owned()])
    }

    /// Whether any alias has a plainer spelling than its key. At most banks none has, which spares a search for each row of a load.
    fn has_spellings(&self) -> bool {
        self.spellings.iter().next().is_some()
    }

    fn rows_of(&self, aliases: &[Alias]) -> Result<Vec<Row>> {
        let has_spellings = self.has_spellings();
        aliases.iter().map(|alias| self.row_of(alias, has_spellings)).collect()
    }

    fn row_of(
        &self,
        Alias { alias, account, name, reveal, moved_from }: &Alias,
        has_spellings: bool,
    ) -> Result<Row> {
        check_text("a name", name, MAX_TEXT_BYTES)?;
        let own = key(alias)?;
        let plain = spelling(&own);
        // Another composition of the same letters is no second alias.
        let is_meant = |it: &String| *it != own && self.aliases.contains(it) && it.nfc().eq(own.nfc());
        let other = plain
            .as_ref()
            .filter(|plain| (has_spellings || **plain != own) && !self.aliases.contains(&own))
            .and_then(|plain| self.keys_spelt(plain).find(is_meant));
        let key = other.unwrap_or(own);
        let holder = Holder(*account, name.clone(), *reveal);
        Ok(Row { plain: plain.filter(|it| *it != key), key, holder, moved_from: *moved_from })
    }

    /// The aliases that a payer could take for this row's, with their accounts.
    fn look_alikes(&self, row: &Row) -> Vec<(String, u64)> {
        let mut keys = Vec::from_iter(self.keys_spelt(row.spelling()));
        if !keys.contains(&row.key) {
            keys.push(row.key.clone());
        }
        let with_account = |key: String| self.aliases.get(&key).map(|holder| (key, holder.0));
        keys.into_iter().filter_map(with_account).collect()
    }

    /// Whether no row has a look-alike, at the bank or among the others, so that none can clash or move.
    fn are_all_new(&self, rows: &[Row]) -> bool {
        let mut spellings = Vec::from_iter(rows.iter().map(Row::spelling));
        spellings.sort_unstable();
        let keys = rows.iter().flat_map(|row| row.plain.iter().chain([&row.key]));
        let has_others = |plain: &&str| self.keys_spelt(plain).nth(1).is_some();
        spellings.is_sorted_by(|one, next| one != next)
            && self.aliases.get_many(keys).iter().all(Option::is_none)
            && !(self.has_spellings() && spellings.iter().any(has_others))
    }

    /// Says why a load must be refused, if it would let one alias lead to two accounts, or move one unasked.
    fn find_clash(&self, rows: &[Row]) -> Option<String> {
        let mut earlier = BTreeMap::new();
        for (place, row @ Row { key, holder: Holder(account, ..), moved_from, .. }) in rows.iter().enumerate()
        {
            let held = self.look_alikes(row);
            // Earlier versions let look-alikes lead to two accounts, and such a pair may be loaded again.
            let is_in_force = held.contains(&(key.clone(), *account));
            let rival = held.iter().find(|(_, its)| its != account && Some(*its) != *moved_from);
            if let Some((_, rival)) = rival.filter(|_| !is_in_force) {
                return Some(format!(
                    "row {place}: `{key}` leads to account {rival}; to move it, give `moved_from`. No alias was set"
                ));
            }
            let twins: &mut BTreeMap<u64, (usize, bool)> = earlier.entry(row.spelling()).or_default();
            let twin = twins
                .iter()
                .find(|(its, (_, was_in_force))| *its != account && !(is_in_force && *was_in_force));
            if let Some((_, (first, _))) = twin {
                return Some(format!(
                    "rows {first} and {place} give `{key}` to two accounts, since case and spaces do not count. No alias was set"
                ));
            }
            twins.entry(*account).or_insert((place, true)).1 &= is_in_force;
        }
        None
    }

    /// A load is judged at its place in the log, so one of two that race is refused, and the same one after a restore.
    pub(super) fn take_load(&mut self, load: u64, rows: &[Row]) {
        declare_rows(rows.len());
        if self.are_all_new(rows) {
            return rows.iter().for_each(|row| self.add_alias(row));
        }
        if let Some(clash) = self.find_clash(rows) {
            return self.refused_loads.insert(&load, &clash);
        }
        let mut moving = BTreeMap::new();
        for row in rows.iter().filter(|row| row.moved_from.is_some()) {
            let others = self
                .look_alikes(row)
                .into_iter()
                .filter(|it| it.0 != row.key && Some(it.1) == row.moved_from);
            moving.extend(others.map(|(key, _)| (key, &row.holder)));
        }
        moving.iter().for_each(|(key, holder)| self.set_holder(key, Some(holder)));
        for row in rows {
            self.note_leaving(&row.key, Some(&row.holder));
            self.add_alias(row);
        }
    }

    fn add_alias(&mut self, Row { key, plain, holder, .. }: &Row) {
        self.aliases.insert(key, holder);
        if let Some(plain) = plain {
            self.spellings.insert(&(plain.clone(), key.clone()), &());
        }
    }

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
        let mut find = |&(alias, given): &Sought<'_>| {
            let holder = match holders.next().flatten().map_or_else(|| self.holder(alias), Ok) {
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
        self.aliases.get(&self.key_of(alias)?).ok_or_else(|| no_alias(alias))
    }
}

pub(super) fn no_alias(alias: &str) -> Error {
    refusal(NO_ALIAS, format!("that bank has no alias `{alias}`"))
}

/// Sends a load to the log. Returns its number, and the log's answer.
pub(super) async fn begin_load(bank: Ref<Bank>, aliases: &[Alias]) -> Result<(u64, Promise<()>)> {
    ensure!(aliases.len() <= MOST_AT_ONCE, "set at most {MOST_AT_ONCE} aliases in one call");
    // A restored ledger with no directory takes changes before it shows any.
    let informed = companion::be_informed(bank).await;
    let begin = |bank: &Bank, rows: Vec<Row>| {
        declare_rows(rows.len());
        if let Some(clash) = (!bank.are_all_new(&rows)).then(|| bank.find_clash(&rows)).flatten() {
            informed
                .clone()
                .map_err(|_| for_now("unavailable", format_args!("by the bank's backup, {clash}")))?;
            return Err(refusal(TAKEN, clash));
        }
        let load = random();
        Ok((load, companion::write(bank.place.party, random(), &Note::Load(load, rows))))
    };
    // Only what is not ASCII is slow to spell.
    if aliases.iter().filter(|it| !it.alias.is_ascii()).count() <= SLICE_ROWS {
        return bank.read(|bank| begin(bank, bank.rows_of(aliases)?));
    }
    let mut rows = Vec::new();
    for slice in aliases.chunks(SLICE_ROWS) {
        rows.extend(bank.read(|bank| bank.rows_of(slice))?);
        sleep(Duration::ZERO).await;
    }
    bank.read(|bank| begin(bank, rows.clone()))
}

pub(super) async fn end_load(bank: Ref<Bank>, load: u64, recorded: Promise<()>) -> Result<()> {
    companion::await_note(bank, recorded).await?;
    bank.read(|bank| bank.refused_loads.get(&load)).map_or(Ok(()), |clash| Err(refusal(TAKEN, clash)))
}

pub(super) async fn remove(bank: Ref<Bank>, aliases: &[String]) -> Result<()> {
    ensure!(aliases.len() <= MOST_AT_ONCE, "remove at most {MOST_AT_ONCE} aliases in one call");
    let keys =
        bank.read(|bank| aliases.iter().map(|alias| bank.key_of(alias)).collect::<Result<Vec<_>>>())?;
    let changes = Vec::from_iter(keys.into_iter().map(|key| (key, None)));
    companion::note(bank, &Note::Aliases(changes)).await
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
