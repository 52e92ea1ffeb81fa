//! Where details are kept. Those that come in one crank share a *parcel*, which also lists its payments for pruning.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, Details, Direction, Entry, Name, Terms,
    details::hash_of,
    direction,
    letters::{self, Letter},
    pack, unpack,
};
use crate::{SLICE_ROWS, bank::Bank, is_lasting};

const LOST: Alarm = Alarm::new(
    "details_lost",
    "Both banks have lost a payment's details in restores. See `without_details`, ask the payer's core, and call `dismiss`.",
);

/// Pruning goes past no more payments whose parcels have an open one.
const MOST_PASSED: usize = 2000;

/// A parcel's key, and where in it the details begin and end.
pub(super) type Spot = (Time, u64, u32, u32);

/// It is stored as the details end to end, the names, and the length of those.
pub(super) struct Parcel {
    key: (Time, u64),
    details: Vec<u8>,
    names: Vec<Name>,
}

impl Parcel {
    /// With no details, the payment is only listed.
    pub fn add(&mut self, name: &Name, details: &[u8]) -> Option<Spot> {
        let start = self.details.len() as u32;
        self.details.extend_from_slice(details);
        self.names.push(name.clone());
        (!details.is_empty()).then_some((self.key.0, self.key.1, start, self.details.len() as u32))
    }
}

/// The parcels that a crank has read.
#[derive(Default)]
pub(super) struct Opened {
    parcels: BTreeMap<(Time, u64), Bytes>,
    pub bytes: usize,
}

impl Opened {
    /// `None` if they have been pruned.
    pub fn details(&mut self, clearing: &Clearing, (time, serial, start, end): Spot) -> Option<&[u8]> {
        let parcel = self.parcels.entry((time, serial)).or_insert_with_key(|key| {
            clearing.parcels.get(key).inspect(|it| self.bytes += it.len()).unwrap_or_default()
        });
        parcel.get(start as usize..end as usize)
    }
}

impl Clearing {
    pub(super) fn begin_parcel(&mut self, deadlines: impl Iterator<Item = Time>) -> Parcel {
        let key = (deadlines.fold(now(), Time::max), self.next_serial());
        Parcel { key, details: Vec::new(), names: Vec::new() }
    }

    /// Returns its names.
    pub(super) fn keep_parcel(&mut self, Parcel { key, details: mut row, names }: Parcel) -> Vec<Name> {
        if !names.is_empty() {
            let list = pack(&names);
            row.extend_from_slice(&list);
            row.extend((list.len() as u32).to_le_bytes());
            self.parcels.insert(&key, &row.into());
        }
        names
    }

    /// For a payment that is known, and may lack them. Returns whether it did.
    pub(super) fn supply(
        &mut self,
        parcel: &mut Parcel,
        name: &Name,
        entry: &mut Entry,
        details: &[u8],
    ) -> bool {
        let is_news = entry.details.is_none() && entry.terms.hash == hash_of(details);
        if is_news {
            entry.details = parcel.add(name, details);
            self.unlist(name);
        }
        is_news
    }

    pub(super) fn unlist(&mut self, name: &Name) {
        if self.lost.remove(name).is_some() {
            LOST.clear(subject(name));
        }
    }

    /// For the other bank. Only one that has the payment's line knows its terms.
    pub(super) fn lend(&self, wanted: &[(String, Terms, Direction)]) -> Vec<Option<Bytes>> {
        let mut opened = Opened::default();
        Vec::from_iter(wanted.iter().map(|(id, terms, side)| {
            let entry = self.entries.get(&terms.name(id, *side)).filter(|it| it.terms.hash == terms.hash)?;
            opened.details(self, entry.details?).map(Bytes::from)
        }))
    }

    /// Deletes some parcels whose payments have all ended, with those. Returns whether there were none.
    fn prune_parcels(&mut self, before: Time) -> bool {
        let (mut old, mut count) = (Vec::new(), 0);
        for (key, row) in self.parcels.iter().take_while(|(key, _)| key.0 < before) {
            let (row, length) = row.split_last_chunk().expect("it ends in a length");
            let names: Vec<Name> = unpack(&row[row.len() - u32::from_le_bytes(*length) as usize..]);
            // A later payment may have taken the name of one that left its ID unused.
            let entries = names.iter().zip(self.entries.get_many(&names));
            let own = entries
                .filter_map(|(name, it)| Some((name.clone(), it.filter(|it| it.terms.deadline <= key.0)?)));
            let own = Vec::from_iter(own);
            if own.iter().all(|(_, entry)| entry.state.is_end()) {
                old.push((key, own));
            }
            count += names.len();
            if count >= if old.is_empty() { MOST_PASSED } else { SLICE_ROWS } {
                break;
            }
        }
        for (key, entries) in &old {
            self.forgotten = self.forgotten.max(key.0);
            self.parcels.set_many([(key, None::<Bytes>)]);
            for (name, _) in entries {
                self.entries.remove(name);
                self.unlist(name);
            }
        }
        old.is_empty()
    }
}

fn subject((id, high, low): &Name) -> String {
    format!("{id} ({:x})", high ^ low)
}

impl Bank {
    /// Returns whether there was nothing to delete.
    pub(in crate::bank) fn prune_details(&self, before: Time) -> bool {
        self.clearing().update(|it| it.prune_rows(before) && it.prune_parcels(before))
    }
}

pub(super) async fn fetch(this: Ref<Clearing>, bank: &str, names: &[Name]) -> Result<()> {
    let asking = this.read(|it| {
        let wanted = names.iter().zip(it.entries.get_many(names)).map(|(name, entry)| {
            let theirs = if direction(name) == Direction::In { Direction::Out } else { Direction::In };
            (name.0.clone(), entry.unwrap_or_default().terms, theirs)
        });
        it.send(bank, &Letter::Fetch(wanted.collect()))
    })?;
    let lent: Vec<Option<Bytes>> = match letters::reply(asking).await {
        Ok(packed) => postcard::from_bytes(&packed).unwrap_or_default(),
        Err(error) if is_lasting(&error) => Vec::new(),
        Err(error) => return Err(error),
    };
    this.update(|it| {
        let entries = it.entries.get_many(names);
        let mut parcel = it.begin_parcel(entries.iter().flatten().map(|it| it.terms.deadline));
        for (place, (name, entry)) in names.iter().zip(entries).enumerate() {
            let Some(mut entry) = entry.filter(|it| it.details.is_none()) else { continue };
            let details = lent.get(place).and_then(Option::as_deref).filter(|it| Details::are_sound(it));
            if !details.is_some_and(|details| it.supply(&mut parcel, name, &mut entry, details)) {
                entry.is_given_up = true;
                it.lost.insert(name, &());
                LOST.raise(subject(name));
            }
            it.entries.insert(name, &entry);
        }
        it.keep_parcel(parcel);
    });
    Ok(())
}
