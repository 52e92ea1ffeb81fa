//! Where details are kept. Those that come in one crank share a *parcel*, which also lists its payments for pruning.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, ClearingCalls, Details, Direction, Entry, Name, State, Terms,
    details::{Hash, hash_of, split_origin},
    direction,
    feed::Booking,
    letters::{self, Letter},
    pack, unpack,
};
use crate::{
    SLICE_ROWS,
    bank::{Bank, History},
    for_now, has_code, is_lasting,
};

const LOST: Alarm = Alarm::new(
    "details_lost",
    "Both banks have lost a payment's details in restores. See `without_details`, ask the payer's core, and call `dismiss`.",
);

/// The code with which a bank asks to be sent a shorter list.
const TOO_MANY: &str = "too_many";

/// A parcel's key, and where in it the details begin and end.
pub(super) type Spot = (Time, u64, u32, u32);

/// It is stored as the details end to end, the names, and the length of those.
pub(super) struct Parcel {
    key: (Time, u64),
    details: Vec<u8>,
    names: Vec<Name>,
    /// Those that were known, and no longer wait for their details.
    completed: Vec<Name>,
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

impl Clearing {
    /// `None` if they have been pruned.
    pub(super) fn with_details<T>(&self, spot: Option<Spot>, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let (time, serial, start, end) = spot?;
        self.parcels.shared(&(time, serial))?.get(start as usize..end as usize).map(read)
    }

    /// Each with the payments that it lists.
    pub(super) fn parcels_after(
        &self,
        after: Option<(Time, u64)>,
    ) -> impl Iterator<Item = ((Time, u64), Vec<Name>)> {
        self.parcels.iter_after(after.as_ref()).map(|(key, row)| {
            let (row, length) = row.split_last_chunk().expect("it ends in a length");
            (key, unpack(&row[row.len() - u32::from_le_bytes(*length) as usize..]))
        })
    }

    pub(super) fn begin_parcel(&mut self, deadlines: impl Iterator<Item = Time>) -> Parcel {
        let key = (deadlines.fold(now(), Time::max), self.next_serial());
        Parcel { key, details: Vec::new(), names: Vec::new(), completed: Vec::new() }
    }

    /// Comes once its payments are stored. Returns their names.
    pub(super) fn keep_parcel(&mut self, parcel: Parcel) -> Vec<Name> {
        let Parcel { key, details: mut row, names, completed } = parcel;
        let withheld = completed.into_iter().filter_map(|name| {
            let booking = Booking { at: self.withheld.remove(&name)?, earlier_legs: 0, is_withheld: false };
            Some(((name.clone(), self.entries.get(&name)?, None), booking))
        });
        let (rows, bookings): (Vec<_>, Vec<_>) = withheld.unzip();
        self.append(&rows, &bookings);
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
        let lacked = entry.details.is_none().then(|| form_with(entry.terms.hash, details)).flatten();
        if let Some(details) = lacked {
            entry.details = parcel.add(name, details);
            parcel.completed.push(name.clone());
            self.unlist(name);
        }
        lacked.is_some()
    }

    /// Whether they are the payment's, whatever the origin of either.
    pub(super) fn are_details_of(&self, entry: &Entry, details: &[u8]) -> bool {
        form_with(entry.terms.hash, details).is_some()
            || self.with_details(entry.details, |own| split_origin(own).0 == split_origin(details).0)
                == Some(true)
    }

    /// Makes a payment's details bare, if they then have that hash: an earlier bank has taken it so. Returns whether it did.
    pub(super) fn make_bare(&self, entry: &mut Entry, hash: Hash) -> bool {
        let spot = entry.details.filter(|_| entry.terms.hash != hash);
        let bytes = self.with_details(spot, |own| form_with(hash, own).map(<[u8]>::len)).flatten();
        let Some(((time, serial, start, _), bytes)) = spot.zip(bytes) else { return false };
        (entry.terms.hash, entry.details) = (hash, Some((time, serial, start, start + bytes as u32)));
        true
    }

    pub(super) fn unlist(&mut self, name: &Name) {
        if self.lost.remove(name).is_some() {
            LOST.clear(subject(name));
        }
    }

    /// For a return that no core is offered. It is paid all the same, and its sender may need its details after a restore.
    pub(super) fn keep_copy(
        &mut self,
        parcel: &mut Parcel,
        name: &Name,
        bank: &str,
        terms: Terms,
        details: &[u8],
    ) {
        let name = &name_of_copy(name);
        if self.entries.get(name).is_none() {
            // In this state nothing more is done for it, and it is pruned with its parcel.
            let (state, details) = (State::Committed, parcel.add(name, details));
            self.entries
                .insert(name, &Entry { bank: bank.to_owned(), terms, state, details, ..Entry::default() });
        }
    }

    /// Only to each payment's other bank. Its terms are no proof of that, since the escrow's readers have them.
    pub(super) fn lend(
        &self,
        to: &str,
        wanted: &[(String, Terms, Direction)],
        knows_origins: bool,
    ) -> Result<Vec<Option<Bytes>>> {
        let lent = Vec::from_iter(wanted.iter().sliced().map(|(id, terms, side)| {
            let name = terms.name(id, *side);
            let entry = self.entries.get(&name).or_else(|| self.entries.get(&name_of_copy(&name)));
            let is_its =
                |it: &Entry| it.terms.hash == terms.hash && it.offer_bank.as_ref().unwrap_or(&it.bank) == to;
            self.with_details(entry.filter(is_its)?.details, |it| Bytes::from(it))
        }));
        if lent.len() < wanted.len() {
            Err(for_now(TOO_MANY, "ask for fewer details at once"))
        } else if !knows_origins && lent.iter().flatten().any(|it| split_origin(it).1.is_some()) {
            // It has been restored to before its upgrade, and would give them up as lost.
            Err(for_now("unavailable", "upgrade the bank again, which can then read these details"))
        } else {
            Ok(lent)
        }
    }

    /// Deletes some parcels whose payments have all ended, with those. Returns whether it has come to the end.
    fn prune_parcels(&mut self, history: Ref<History>, before: Time) -> bool {
        let (after, mut old, mut count) = (self.passed.take(), Vec::new(), 0);
        let mut last = None;
        for (key, names) in self.parcels_after(after).sliced().take_while(|(key, _)| key.0 < before) {
            // A later payment may have taken the name of one that left its ID unused. It then has a later parcel, unless it is made up.
            let is_own = |it: &Entry| it.terms.deadline <= key.0 || it.is_given_up && it.details.is_none();
            let entries = names.iter().zip(self.entries.get_many(&names));
            let own =
                Vec::from_iter(entries.filter_map(|(name, it)| Some((name.clone(), it.filter(is_own)?))));
            if own
                .iter()
                .all(|(name, it)| it.state.is_end() && !(it.awaits_details() && self.withheld.contains(name)))
            {
                old.push((key, own));
            }
            (last, count) = (Some(key), count + names.len());
            if count >= page_of(SLICE_ROWS) {
                break;
            }
        }
        for (key, entries) in &old {
            self.forgotten = self.forgotten.max(key.0);
            self.parcels.set_many([(key, None::<Bytes>)]);
            for (name, entry) in entries {
                if direction(name) == Direction::Out {
                    History::keep_if_return(history, &entry.payment(name));
                }
                self.entries.remove(name);
                self.unlist(name);
            }
        }
        self.passed = last;
        last.is_none()
    }
}

/// The details as they are, or bare.
fn form_with(hash: Hash, details: &[u8]) -> Option<&[u8]> {
    let has_it = |it: &&[u8]| hash_of(it) == hash;
    Some(details).filter(has_it).or_else(|| Some(split_origin(details).0).filter(has_it))
}

/// No payment with details has a zero byte in its ID, so none is taken for a copy.
fn name_of_copy((id, high, low): &Name) -> Name {
    (format!("\0{id}"), *high, *low)
}

fn subject((id, high, low): &Name) -> String {
    format!("{id} ({:x})", high ^ low)
}

impl Bank {
    /// Returns whether there was nothing to delete.
    pub(in crate::bank) fn prune_details(&self, before: Time) -> bool {
        self.clearing().update(|it| {
            it.prune_rows(before) && it.counts.prune(before) && it.prune_parcels(self.history, before)
        })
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
        Err(error) if has_code(&error, &[TOO_MANY]) && names.len() > 1 => {
            names.chunks(names.len().div_ceil(2)).for_each(|half| _ = this.fetch(bank, half.to_vec()));
            return Ok(());
        }
        // A hub that only one of the two banks has joined says nothing of what the other has.
        Err(error) if is_lasting(&error) && !has_code(&error, &["not_allowed"]) => Vec::new(),
        Err(error) => return Err(error),
    };
    this.update(|it| {
        let entries = it.entries.get_many(names);
        let mut parcel = it.begin_parcel(entries.iter().flatten().map(|it| it.terms.deadline));
        for (place, (name, entry)) in names.iter().zip(entries).enumerate() {
            let Some(mut entry) = entry.filter(|it| it.details.is_none()) else { continue };
            let details =
                lent.get(place).and_then(Option::as_deref).filter(|it| Details::are_sound(it, true));
            if !details.is_some_and(|details| it.supply(&mut parcel, name, &mut entry, details)) {
                entry.is_given_up = true;
                parcel.completed.push(name.clone());
                it.lost.insert(name, &());
                LOST.raise(subject(name));
            }
            it.entries.insert(name, &entry);
        }
        it.keep_parcel(parcel);
    });
    Ok(())
}
