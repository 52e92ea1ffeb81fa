//! Nets a stretch of the log into at most one change for each key, in key order.

use std::collections::hash_map::Entry as Found;

use foldhash::HashMap;
use vatkeep_wire::record::{self, Change};

use crate::{Error, Result};

/// A key, and its new value or `None` to delete it.
pub(crate) type Edit<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn net<'a>(records: impl Iterator<Item = &'a [u8]>) -> Result<Vec<Edit<'a>>> {
    // Keys are split by their first byte, the table, and stay in order of arrival. Most tables are written in key
    // order, and sorting those then takes one pass.
    let mut tables: Vec<Table<'a>> = Vec::new();
    for change in records.flat_map(record::changes) {
        let (key, value, created) =
            match change.map_err(|error| Error::Damaged(format!("the log has a {error}")))? {
                Change::Put { key, value } => (key, Some(value), false),
                Change::Create { key, value } => (key, Some(value), true),
                Change::Delete { key } => (key, None, false),
            };
        let table = usize::from(key.first().copied().unwrap_or(0));
        if table >= tables.len() {
            tables.resize_with(table + 1, Table::default);
        }
        tables[table].add(key, value, created);
    }
    let mut edits = Vec::new();
    for table in tables {
        let start = edits.len();
        edits.extend(
            table
                .rows
                .into_iter()
                .filter(|&((_, value), created)| value.is_some() || !created)
                .map(|row| row.0),
        );
        edits[start..].sort_unstable_by_key(|&(key, _)| key);
    }
    Ok(edits)
}

#[derive(Default)]
struct Table<'a> {
    /// Each key's last value, and whether its first change made it.
    rows: Vec<(Edit<'a>, bool)>,
    /// Some key has not been higher than all before it. Until then, `places` is not needed.
    mixed: bool,
    /// A row that is born and dies is taken out. Most last milliseconds, so this stays in the processor's cache.
    places: HashMap<&'a [u8], usize>,
}

impl<'a> Table<'a> {
    fn add(&mut self, key: &'a [u8], value: Option<&'a [u8]>, created: bool) {
        if !self.mixed {
            if self.rows.last().is_none_or(|&((last, _), _)| last < key) {
                return self.rows.push(((key, value), created));
            }
            self.mixed = true;
            self.places.extend(self.rows.iter().enumerate().map(|(place, &((key, _), _))| (key, place)));
        }
        match self.places.entry(key) {
            Found::Occupied(place) => {
                let ((_, last), created) = &mut self.rows[*place.get()];
                *last = value;
                if *created && value.is_none() {
                    place.remove();
                }
            }
            Found::Vacant(place) => {
                place.insert(self.rows.len());
                self.rows.push(((key, value), created));
            }
        }
    }
}
