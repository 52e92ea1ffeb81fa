//! Setting and removing aliases. Each change is a note, which is judged at its place in the log. So one of two loads that race is
//! refused, and the same one after a restore.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{
    Alias, Bank, Note, Reveal,
    aliases::{Holder, key},
    spellings::skeleton,
};
use crate::{MAX_TEXT_BYTES, check_text, companion, declare_rows, for_now, refusal};

const TAKEN: &str = "alias_taken";
const MOST_AT_ONCE: usize = 1000;

/// A row of a load. The log keeps it by position, and takes a thousand in one crank, which has no fuel to spell them.
#[record]
#[derive(Clone)]
pub(crate) struct Row {
    key: String,
    /// Its skeleton, unless that is the key.
    plain: Option<String>,
    holder: Holder,
    moved_from: Option<u64>,
}

impl Row {
    fn skeleton(&self) -> &str {
        self.plain.as_ref().unwrap_or(&self.key)
    }
}

/// A row that `add_aliases` has left out, since its account has had that alias.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct KeptAlias {
    /// In the call.
    pub place: usize,
    /// What it has now. `None` if it has been removed.
    pub holder: Option<(String, Reveal)>,
}

/// Earlier versions told fewer spellings apart. What they took must not be refused when their notes are read again.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rule {
    Earlier,
    Skeletons,
}

impl Bank {
    /// With no holder, it is removed.
    pub(super) fn take_aliases(&mut self, changes: &[(String, Option<Holder>)]) {
        for (key, holder) in changes {
            self.set_holder(key, holder.as_ref());
            self.clashes.get(key).inspect(|skeleton| self.review_clash(skeleton));
        }
        self.respell_if_needed(changes.iter().filter(|it| it.1.is_some()).map(|it| &it.0));
    }

    /// For keys that earlier code has set.
    fn respell_if_needed<'a>(&mut self, mut keys: impl Iterator<Item = &'a String>) {
        let has_spellings = self.has_spellings();
        if keys.any(|key| has_spellings || !key.bytes().all(|it| it.is_ascii_graphic())) {
            self.respell();
        }
    }

    fn set_holder(&mut self, key: &str, holder: Option<&Holder>) {
        if let Some(former) = self.aliases.get(key).filter(|it| holder.is_none_or(|holder| holder.0 != it.0))
        {
            self.former_holders.insert(&(key.to_owned(), former.0), &());
        }
        self.aliases.set_many([(key.to_owned(), holder)]);
    }

    fn row_of(
        &self,
        Alias { alias, account, name, reveal, moved_from }: &Alias,
        has_spellings: bool,
    ) -> Result<Row> {
        check_text("a name", name, MAX_TEXT_BYTES)?;
        let own = key(alias)?;
        let plain = skeleton(&own);
        // Another spelling of the same letters is no second alias.
        let may_have_others = (has_spellings || plain != own) && !self.was_set(&own);
        let others = if may_have_others { self.other_spellings(&own, &plain) } else { Vec::new() };
        let key = <[String; 1]>::try_from(others).map_or(own, |[only]| only);
        let holder = Holder(*account, name.clone(), *reveal);
        Ok(Row { plain: Some(plain).filter(|it| *it != key), key, holder, moved_from: *moved_from })
    }

    /// The aliases that a payer could take for this row's, with their accounts.
    fn rivals(&self, row: &Row, rule: Rule) -> Vec<(String, u64)> {
        let mut keys = match rule {
            Rule::Earlier => vec![row.skeleton().to_owned()],
            Rule::Skeletons => self.keys_spelt(row.skeleton()).collect(),
        };
        if !keys.contains(&row.key) {
            keys.push(row.key.clone());
        }
        let with_account = |key: String| self.aliases.get(&key).map(|holder| (key, holder.0));
        keys.into_iter().filter_map(with_account).collect()
    }

    /// Whether no row has a look-alike, at the bank or among the others, so that none can clash or move.
    fn are_all_new(&self, rows: &[Row]) -> bool {
        let mut skeletons = Vec::from_iter(rows.iter().map(Row::skeleton));
        skeletons.sort_unstable();
        let keys = rows.iter().flat_map(|row| row.plain.iter().chain([&row.key]));
        let has_others = |plain: &&str| self.keys_spelt(plain).nth(1).is_some();
        skeletons.is_sorted_by(|one, next| one != next)
            && self.aliases.get_many(keys).iter().all(Option::is_none)
            && !(self.has_spellings() && skeletons.iter().any(has_others))
    }

    /// Says why a load must be refused, if it would let one alias lead to two accounts, or move one unasked.
    fn find_clash(&self, rows: &[Row], rule: Rule) -> Option<String> {
        let mut earlier = BTreeMap::new();
        for (place, row @ Row { key, holder: Holder(account, ..), moved_from, .. }) in rows.iter().enumerate()
        {
            let held = self.rivals(row, rule);
            // Earlier versions let look-alikes lead to two accounts, and such a pair may be loaded again.
            let is_in_force = held.contains(&(key.clone(), *account));
            let rival = held.iter().find(|(_, its)| its != account && Some(*its) != *moved_from);
            if let Some((_, rival)) = rival.filter(|_| !is_in_force) {
                return Some(format!(
                    "row {place}: `{key}` leads to account {rival}; to move it, give `moved_from`. No alias was set"
                ));
            }
            let twins: &mut BTreeMap<u64, (usize, bool)> = earlier.entry(row.skeleton()).or_default();
            let twin = twins
                .iter()
                .find(|(its, (_, was_in_force))| *its != account && !(is_in_force && *was_in_force));
            if let Some((_, (first, _))) = twin {
                return Some(format!(
                    "rows {first} and {place} give `{key}` to two accounts, since aliases that look alike are one. No alias was set"
                ));
            }
            twins.entry(*account).or_insert((place, true)).1 &= is_in_force;
        }
        None
    }

    pub(super) fn take_load(&mut self, load: u64, rows: &[Row], rule: Rule) {
        declare_rows(rows.len());
        if self.are_all_new(rows) {
            rows.iter().for_each(|row| self.aliases.insert(&row.key, &row.holder));
            rows.iter().for_each(|row| self.index(row, rule));
        } else if let Some(clash) = self.find_clash(rows, rule) {
            return self.refused_loads.insert(&load, &clash);
        } else {
            rows.iter().for_each(|row| self.change_alias(row, rule));
        }
        if rule == Rule::Earlier {
            self.respell_if_needed(rows.iter().map(|row| &row.key));
        }
    }

    /// In all its spellings.
    fn change_alias(&mut self, row: &Row, rule: Rule) {
        for (key, account) in self.rivals(row, rule) {
            let is_same = rule == Rule::Skeletons && account == row.holder.0;
            if key != row.key && (is_same || Some(account) == row.moved_from) {
                self.set_holder(&key, Some(&row.holder));
            }
        }
        self.set_holder(&row.key, Some(&row.holder));
        self.index(row, rule);
        if self.has_clashes() {
            self.review_clash(row.skeleton());
        }
    }

    fn index(&mut self, row: &Row, rule: Rule) {
        if let Some(plain) = row.plain.as_ref().filter(|_| rule == Rule::Skeletons) {
            self.spellings.insert(&(plain.clone(), row.key.clone()), &());
        }
    }

    /// What has become of a row's alias, if its account has had that and no other has it now.
    fn kept_alias(&self, place: usize, row: &Row) -> Option<KeptAlias> {
        let (held, account) = (self.look_alikes(row.skeleton()), row.holder.0);
        if held.is_empty() {
            let has_left =
                self.keys_spelt(row.skeleton()).any(|key| self.former_holders.contains(&(key, account)));
            return has_left.then_some(KeptAlias { place, holder: None });
        }
        let (_, Holder(_, name, reveal)) = held.into_iter().find(|it| it.1.0 == account)?;
        Some(KeptAlias { place, holder: Some((name, reveal)) })
    }
}

/// Spells a call's aliases, in as many cranks as that takes. Returns whether the bank has its whole log, too.
async fn spell<A: Sync, T: vatkeep_sdk::Data>(
    bank: Ref<Bank>,
    aliases: &[A],
    spell: fn(&Bank, &A, bool) -> Result<T>,
) -> Result<(Vec<T>, Result<()>)> {
    ensure!(aliases.len() <= MOST_AT_ONCE, "give at most {MOST_AT_ONCE} aliases in one call");
    // A restored ledger with no directory takes changes before it shows any.
    let (history, informed) = (incarnation(), companion::be_informed(bank).await);
    bank.update(|bank| bank.index_spellings() || bank.index_spellings());
    let mut spelt = Vec::new();
    while spelt.len() < aliases.len() {
        let rest = &aliases[spelt.len()..];
        if !spelt.is_empty() {
            sleep(Duration::ZERO).await;
        }
        spelt.extend(bank.read(|bank| {
            let has_spellings = bank.has_spellings();
            bank.check_is_spelt()?;
            rest.iter().sliced().map(|it| spell(bank, it, has_spellings)).collect::<Result<Vec<_>>>()
        })?);
    }
    // A backup had this call. The lost history may have ended it, and then have changed those aliases.
    if history != incarnation() {
        return Err(for_now("unavailable", "the kernel was restored"));
    }
    Ok((spelt, informed))
}

/// Sends a load to the log. Returns its number, the log's answer, and the rows that it has left out if it `only_adds`.
pub(super) async fn begin(
    bank: Ref<Bank>,
    aliases: &[Alias],
    only_adds: bool,
) -> Result<(u64, Promise<()>, Vec<KeptAlias>)> {
    let (rows, informed) = spell(bank, aliases, Bank::row_of).await?;
    bank.read(|bank| {
        declare_rows(rows.len());
        let are_new = bank.are_all_new(&rows);
        if let Some(clash) = (!are_new).then(|| bank.find_clash(&rows, Rule::Skeletons)).flatten() {
            informed
                .clone()
                .map_err(|_| for_now("unavailable", format_args!("by the bank's backup, {clash}")))?;
            return Err(refusal(TAKEN, clash));
        }
        let may_keep = only_adds && (!are_new || bank.former_holders.iter().next().is_some());
        let (mut added, mut kept) = (Vec::new(), Vec::new());
        for (place, row) in rows.iter().enumerate() {
            match may_keep.then(|| bank.kept_alias(place, row)).flatten() {
                Some(alias) => kept.push(alias),
                None => added.push(row.clone()),
            }
        }
        let load = random();
        Ok((load, companion::write(bank.place.party, random(), &Note::LoadBySkeletons(load, added)), kept))
    })
}

pub(super) async fn end(bank: Ref<Bank>, load: u64, recorded: Promise<()>) -> Result<()> {
    companion::await_note(bank, recorded).await?;
    bank.read(|bank| bank.refused_loads.get(&load)).map_or(Ok(()), |clash| Err(refusal(TAKEN, clash)))
}

/// In all their spellings, and with their accounts' look-alikes.
pub(super) async fn remove(bank: Ref<Bank>, aliases: &[String]) -> Result<()> {
    let spellings = |bank: &Bank, alias: &String, _| {
        let key = key(alias)?;
        let plain = skeleton(&key);
        let mut keys = [bank.other_spellings(&key, &plain), vec![key]].concat();
        let (own, others): (Vec<_>, Vec<_>) =
            bank.look_alikes(&plain).into_iter().partition(|it| keys.contains(&it.0));
        let has_its_account = |it: &(String, Holder)| own.iter().any(|(_, holder)| holder.0 == it.1.0);
        keys.extend(others.into_iter().filter(has_its_account).map(|it| it.0));
        Ok(keys)
    };
    let (keys, _) = spell(bank, aliases, spellings).await?;
    companion::note(bank, &Note::Aliases(keys.into_iter().flatten().map(|key| (key, None)).collect())).await
}
