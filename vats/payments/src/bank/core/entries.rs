//! Each payment's row. It is written three times at each bank, so it is packed, and its fields may never change.

use std::borrow::Borrow;

use vatkeep_sdk::prelude::*;

use super::{Entry, Name, unpack_extended};
use crate::parts::{pack, unpack_first};

fn unpack(row: &[u8]) -> Entry {
    let (entry, rest) = unpack_first(row);
    if rest.is_empty() {
        return entry;
    }
    let (is_by_core, (claim, offer_bank)) = unpack_extended(rest);
    Entry { is_by_core, claim, offer_bank, ..entry }
}

#[section]
#[derive(Default)]
pub(super) struct Entries {
    #[map(name = "entries")]
    rows: Map<Name, Bytes>,
}

impl Entries {
    pub fn get(&self, name: &Name) -> Option<Entry> {
        self.rows.get(name).map(|row| unpack(&row))
    }

    pub fn get_many(&self, names: impl IntoIterator<Item = impl Borrow<Name>>) -> Vec<Option<Entry>> {
        self.rows.get_many(names).into_iter().map(|row| row.map(|row| unpack(&row))).collect()
    }

    pub fn prefetch(&self, names: impl IntoIterator<Item = impl Borrow<Name>>) {
        self.rows.prefetch(names);
    }

    pub fn insert(&mut self, name: &Name, entry: &Entry) {
        let added = (entry.is_by_core, entry.claim, entry.offer_bank.as_deref());
        self.rows
            .insert(name, &if added == Default::default() { pack(entry) } else { pack(&(entry, added)) });
    }

    pub fn remove(&mut self, name: &Name) {
        self.rows.set_many([(name, None::<Bytes>)]);
    }

    pub fn beginning_with<'a>(&'a self, stem: &'a str) -> impl Iterator<Item = Name> + 'a {
        let rows = self.rows.iter_from(&(stem.to_owned(), 0, 0));
        rows.map(|(name, _)| name).take_while(move |name| name.0.starts_with(stem))
    }
}
