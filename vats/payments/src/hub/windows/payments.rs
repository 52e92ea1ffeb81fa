//! Which payments each window has. They are kept on a [shelf](crate::shelf), but for those that must be gone through by window
//! and ledger: all that version 0.7 counted, any that come until those are [refiled](super::refiling), and those of a window that
//! version 0.6 closed. Such a payment is *apart*, in entries of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{Netted, Windows, name};
use crate::{
    companion::Rows,
    messages::{Outcome, Side},
    shelf::{Key, merge},
};

const LEDGER: u8 = 0;
const ID: u8 = 1;

/// A committed settlement as its escrow packs it. It is stored so too, after its window's number in eight bytes.
#[derive(Serialize, Deserialize)]
pub(in crate::hub) struct Commit<'a> {
    pub(super) number: u64,
    pub(super) attempt: Option<u64>,
    pub(super) submitted: Option<u64>,
    pub(super) id: &'a str,
    /// The account whose own ID that is.
    payer: Option<(&'a str, u64)>,
    /// What its legs add to a ledger. One may come twice.
    #[serde(borrow)]
    shares: Vec<(&'a str, i128)>,
}

impl<'a> Commit<'a> {
    fn stored(row: &'a [u8]) -> Self {
        postcard::from_bytes(&row[size_of::<u64>()..]).expect("it was read as it came")
    }

    pub(super) fn payer(&self) -> Option<Side> {
        self.payer.map(|(ledger, account)| Side { ledger: ledger.to_owned(), account })
    }

    fn netted(&self, ledger: &str) -> Option<Netted> {
        let amounts = self.shares.iter().filter(|it| it.0 == ledger).map(|it| it.1);
        let amount = amounts.reduce(|sum, amount| sum + amount)?;
        Some(Netted { id: self.id.to_owned(), amount, payer: self.payer() })
    }
}

fn with_payer(by_id: Key, payer: Option<(&str, u64)>) -> Key {
    let (ledger, account) = payer.unwrap_or_default();
    by_id.and(account, ledger)
}

fn window_of(row: &[u8]) -> u64 {
    u64::from_le_bytes(*row.first_chunk().expect("it begins with that"))
}

/// As much of an outcome of an escrow of version 0.7 as a window needs.
#[record]
pub(crate) struct Decided {
    number: u64,
    submitted: Option<Time>,
    #[serde(default)]
    attempt: Option<u64>,
    id: String,
    outcome: Outcome,
    /// It has none if another escrow had paid it.
    legs: Vec<Posting>,
    #[serde(default)]
    payer: Option<Side>,
}

#[record]
struct Posting {
    ledger: Label,
    amount: i64,
}

/// Before version 0.6, an escrow knew some ledgers only by a number.
#[record]
#[serde(untagged)]
enum Label {
    Name(String),
    Number(u64),
}

impl Decided {
    pub(in crate::hub) fn pack(&self) -> Bytes {
        if self.outcome != Outcome::Committed || self.legs.is_empty() {
            return Bytes::new();
        }
        let names = Vec::from_iter(self.legs.iter().map(|leg| match &leg.ledger {
            Label::Name(name) => name.clone(),
            Label::Number(number) => format!("#{number}"),
        }));
        crate::parts::pack(&Commit {
            number: self.number,
            attempt: self.attempt,
            submitted: self.submitted.map(|at| at.0),
            id: &self.id,
            payer: self.payer.as_ref().map(|it| (&it.ledger[..], it.account)),
            shares: names.iter().zip(&self.legs).map(|(name, leg)| (&name[..], leg.amount.into())).collect(),
        })
    }
}

impl Windows {
    /// Returns how many bytes of rows it has left.
    pub(in crate::hub) fn count(&mut self, mut rows: Rows<'_>) -> usize {
        // By window: how many it gets, and their sums.
        let mut counted = BTreeMap::<u64, (u64, BTreeMap<&str, i128>)>::new();
        let (may_shelve, mut bounds) = (self.shelf.open() && self.is_refiled(), self.bounds());
        while let Some((commit, bytes)) = rows.peek::<Commit>()
            && let Some(window) = self.window_for(&mut bounds, &commit)
        {
            rows.take(bytes);
            let (count, sums) = counted.entry(window).or_default();
            *count += 1;
            commit.shares.iter().for_each(|&(ledger, amount)| *sums.entry(ledger).or_default() += amount);
            match !may_shelve || self.is_cut_by_time(&mut bounds, window) {
                true => self.keep_apart(window, &commit),
                false => self.shelve(window, &commit, bytes),
            }
        }
        self.shelf.close();
        for (window, (count, sums)) in counted {
            self.counts.insert(&window, &(self.count_of(window) + count));
            sums.into_iter().for_each(|(ledger, amount)| self.add(&(window, ledger.to_owned()), amount));
        }
        rows.rest().len()
    }

    fn shelve(&mut self, window: u64, commit: &Commit, bytes: &[u8]) {
        let (by_id, mut keys) =
            (self.shelf.key(ID, 0, commit.id), Vec::with_capacity(2 + commit.shares.len()));
        keys.extend([by_id, with_payer(by_id, commit.payer)]);
        keys.extend(commit.shares.iter().map(|(ledger, _)| self.shelf.key(LEDGER, window, ledger)));
        self.shelf.add(commit.number, &[&window.to_le_bytes(), bytes], keys);
    }

    fn keep_apart(&mut self, window: u64, commit: &Commit) {
        self.placed.insert(&name(commit.id, commit.payer().as_ref()), &window);
        let mut amounts = BTreeMap::<_, i128>::new();
        commit.shares.iter().for_each(|&(ledger, amount)| *amounts.entry(ledger).or_default() += amount);
        for (ledger, amount) in amounts {
            let netted = Netted { id: commit.id.to_owned(), amount, payer: commit.payer() };
            self.netted.insert(&(window, ledger.to_owned(), commit.number), &netted);
        }
    }

    pub(super) fn has_payments(&self) -> bool {
        self.placed.iter().next().is_some() || self.shelf.has_ever_had_rows()
    }

    /// The name and the window of each payment on the shelf that has this ID, and may have this key.
    fn shelved_under<'a>(&'a self, id: &'a str, key: Key) -> impl Iterator<Item = (super::Name, u64)> {
        self.shelf.find(key, 0, move |row| {
            let commit =
                (window_of(row) > self.pruned).then(|| Commit::stored(row)).filter(|it| it.id == id)?;
            Some((name(id, commit.payer().as_ref()), window_of(row)))
        })
    }

    /// With no `payer`, it is a settlement whose ID is no account's own. An ID that was forgotten may have been paid again.
    pub(super) fn window_named(&self, id: &str, payer: Option<&Side>) -> Option<u64> {
        let own = name(id, payer);
        let key = with_payer(self.shelf.key(ID, 0, id), payer.map(|it| (&it.ledger[..], it.account)));
        let shelved = self.shelved_under(id, key).filter(|(its, _)| *its == own).last();
        shelved.map(|(_, window)| window).or_else(|| self.placed.get(&own))
    }

    pub(super) fn window_of_any_payer(&self, id: &str) -> Result<Option<u64>> {
        let apart = self.placed.iter_from(&name(id, None)).take_while(|((its, _), _)| its == id);
        let mut all = apart.chain(self.shelved_under(id, self.shelf.key(ID, 0, id)));
        let Some((first, window)) = all.next() else { return Ok(None) };
        all.try_fold(Some(window), |_, (other, window)| {
            ensure!(other == first, "several have paid under that ID; give the `payer`");
            Ok(Some(window))
        })
    }

    /// Of the ledger that has these names, by their outcomes' numbers.
    pub(super) fn netted_after<'a>(
        &'a self,
        window: u64,
        names: &'a [String],
        after: u64,
    ) -> impl Iterator<Item = (u64, Netted)> {
        let mut lists =
            Vec::from_iter(names.iter().map(|it| self.netted_under(window, it, after).peekable()));
        std::iter::from_fn(move || {
            let number = lists.iter_mut().filter_map(|it| Some(it.peek()?.0)).min()?;
            let rows = lists.iter_mut().filter_map(|it| it.next_if(|(its, _)| *its == number));
            rows.reduce(|(_, sum), (_, row)| (number, Netted { amount: sum.amount + row.amount, ..sum }))
        })
    }

    fn netted_under<'a>(
        &'a self,
        window: u64,
        ledger: &'a str,
        after: u64,
    ) -> impl Iterator<Item = (u64, Netted)> {
        let apart = self.netted.iter_after(Some(&(window, ledger.to_owned(), after)));
        let apart = apart
            .map_while(move |(key, row)| ((key.0, &key.1[..]) == (window, ledger)).then_some((key.2, row)));
        let shelved = self.shelf.find(self.shelf.key(LEDGER, window, ledger), after, move |row| {
            let commit =
                (window_of(row) == window).then(|| Commit::stored(row)).filter(|it| it.number > after)?;
            Some((commit.number, commit.netted(ledger)?))
        });
        merge(apart, shelved, |(number, _)| *number)
    }

    /// Those that came after the first of a later window go with that one. Returns whether there was nothing to delete.
    pub(super) fn prune_shelved(&mut self, through: u64) -> bool {
        self.shelf.prune(|row| window_of(row) <= through)
    }
}
