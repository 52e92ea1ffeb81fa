//! The entries of maps as a running crank sees them: its own writes, over the tables.

use std::ops::Range;

use vatkeep_abi::{
    Fault, Key, MAX_ENCODED_KEY_BYTES, MapId, SCHEMA_MAP, Value,
    packed::{self, Item},
};

use super::{
    ground::Ground,
    host::{Crank, fault, lend},
    map_writes::Cleared,
};
use crate::state::{Cold, EXPECTED_ROWS, MapKey, ObjectId, Tail};

/// A seek that passes more removed entries than this is remembered.
const FEW_SKIPPED: usize = 4;
/// What an entry of a range counts for against the crank's bytes.
const REMOVAL_BYTES: usize = size_of::<MapKey>();
/// Fewer are removed one by one.
const LEAST_CLEARED: usize = 8;

impl<G: Ground> Crank<'_, G> {
    #[inline(always)]
    pub(super) fn map_key(&mut self, map: MapId, key: Key<'_>) -> Result<MapKey, Fault> {
        if key.bytes.len() > MAX_ENCODED_KEY_BYTES {
            return fault(format!(
                "an encoded map key has {} bytes; the limit is {MAX_ENCODED_KEY_BYTES}",
                key.bytes.len()
            ));
        }
        self.charge(key.bytes.len())?;
        let object = key.object.map(|handle| self.draft.object(handle)).transpose()?;
        let owner = self.own(map.owner)?.0;
        // A vat has no root until its first crank ends.
        let root = (map.number == SCHEMA_MAP).then(|| self.ground.root(self.draft.vat));
        let owner = root.filter(|root| *root != ObjectId(0)).unwrap_or(owner);
        Ok((owner, map.number, object.unwrap_or_default(), Tail::from_slice(key.bytes)))
    }

    pub(super) fn map_value(&mut self, key: &MapKey) -> Result<Option<Value<'_>>, Fault> {
        if let Some(place) = self.draft.maps.find(key) {
            let written = self.draft.maps.all[place].value.as_ref();
            let Some(slots) = written.map(|value| value.slots.clone()) else { return Ok(None) };
            self.draft.lend(&slots);
            let body = self.draft.maps.all[place].value.as_ref().map_or(&[][..], |value| &value.body);
            self.draft.bytes += body.len();
            return Ok(Some(Value { body, refs: &self.draft.lent_refs }));
        }
        if key.0.0 >= self.draft.first_new_id || self.draft.maps.is_cleared(key) {
            return Ok(None);
        }
        Ok(self.ground.map_entry(key)?.map(|stored| lend(self.draft, stored)))
    }

    /// Leaves them in the draft's `lent_entries`. A cold one looks absent, so that the crank goes on to miss all that it needs.
    pub(super) fn pack_entries(&mut self, map: MapId, mut packed_keys: &[u8]) -> Result<(), Fault> {
        let mut keys = Vec::with_capacity((packed_keys.len() / 8).min(1024));
        while !packed_keys.is_empty() {
            let Some(Item::Bytes(bytes)) = packed::take(&mut packed_keys) else {
                return fault("the keys are not packed");
            };
            self.draft.questions += 1;
            keys.push(self.map_key(map, Key { object: None, bytes })?);
        }
        self.draft.lent_entries.clear();
        let mut is_cold = false;
        for (nth, key) in keys.iter().enumerate() {
            if nth % EXPECTED_ROWS == 0 && keys.len() > 1 {
                self.ground.expect_entries(&keys[nth..keys.len().min(nth + EXPECTED_ROWS)]);
            }
            let found = match self.draft.maps.find(key) {
                Some(place) => self.draft.maps.all[place].value.as_ref(),
                None if key.0.0 >= self.draft.first_new_id || self.draft.maps.is_cleared(key) => None,
                None => self.ground.map_entry(key).inspect_err(|_| is_cold = true).unwrap_or(None),
            };
            packed::push(
                &mut self.draft.lent_entries,
                found.map_or(Item::Absent, |it| {
                    if it.slots.is_empty() { Item::Bytes(&it.body) } else { Item::Apart }
                }),
            );
            if let Some(bytes) = found.map(|it| it.body.len()) {
                self.draft.bytes += bytes;
                self.check_bytes()?;
            }
        }
        if is_cold && self.draft.is_aside { Err(Fault::COLD) } else { Ok(()) }
    }

    /// It changes nothing if it misses, since a crank that runs aside then asks again.
    pub(super) fn remove_entries(&mut self, range: Range<MapKey>, most: usize) -> Result<u32, Fault> {
        let most = most.min(self.ground.limits().crank_bytes / REMOVAL_BYTES + 1);
        let start = self.draft.maps.past_gap(&range.start).unwrap_or(&range.start).clone();
        if most == 0 || start >= range.end {
            return Ok(0);
        }
        let writes = self.draft.maps.starting_at(&start, true).take_while(|write| write.key < range.end);
        let writes = writes.inspect(|_| self.draft.bytes += 8).filter(|write| write.value.is_some());
        let mut drafted = Vec::from_iter(writes.take(most).map(|write| write.key.clone()));
        let (mut stored, mut bytes, mut is_plain) = (Vec::new(), 0, true);
        let (maps, has_writes) = (&self.draft.maps, self.draft.maps.len() > 0);
        self.ground.walk_range(&start..&range.end, |key, value| {
            let is_hidden = has_writes && maps.find(key).is_some() || maps.is_cleared(key);
            is_plain &= !is_hidden && value.slots.is_empty() && key.2 == ObjectId(0);
            self.draft.bytes += if is_hidden { 8 } else { REMOVAL_BYTES };
            bytes += key.3.len() as u64 + value.size_bytes();
            stored.extend((!is_hidden).then(|| key.clone()));
            stored.len() < most
        })?;
        self.check_bytes()?;
        while stored.len() + drafted.len() > most {
            _ = if stored.last() > drafted.last() { stored.pop() } else { drafted.pop() };
        }
        let Some(last) = stored.last().max(drafted.last()) else { return Ok(0) };
        let (count, end) =
            (stored.len() + drafted.len(), (last.0, last.1, last.2, [&last.3[..], &[0]].concat().into()));
        self.draft.questions += count;
        let is_apart = self.draft.maps.next_cleared(&start).is_none_or(|next| end <= next.range.start);
        if is_plain && is_apart && stored.len() >= LEAST_CLEARED && end.2 == ObjectId(0) {
            let keys = std::mem::take(&mut stored);
            self.draft.maps.add_cleared(Cleared { range: start..end.clone(), keys, bytes });
        }
        stored.into_iter().chain(drafted).for_each(|key| self.draft.maps.set(key, None));
        self.draft.maps.note_gap(range.start..end);
        Ok(count as u32)
    }

    /// The first key at or after `from` in the same map.
    pub(super) fn next_key(&mut self, from: &MapKey, inclusive: bool) -> Result<Option<MapKey>, Cold> {
        let past_gap = self.draft.maps.past_gap(from).cloned();
        let (start, takes_start) = past_gap.as_ref().map_or((from, inclusive), |start| (start, true));
        let (mut skipped, mut last_skipped, mut next) = (0, None, None);
        for write in self.draft.maps.starting_at(start, takes_start) {
            if write.value.is_some() {
                next = Some(write.key.clone());
                break;
            }
            (skipped, last_skipped) = (skipped + 1, Some(&write.key));
        }
        let last_skipped = last_skipped.filter(|_| skipped > FEW_SKIPPED).cloned();
        let walked = self.ground.walk_map(start, |key| {
            if next.as_ref().is_some_and(|drafted| drafted <= key) {
                return false;
            }
            let hidden = (!takes_start && key == start)
                || self.draft.maps.find(key).is_some()
                || self.draft.maps.is_cleared(key);
            if !hidden {
                next = Some(key.clone());
            }
            skipped += 1;
            hidden
        });
        self.draft.bytes += 8 * skipped;
        walked?;
        // The entry at `from` may be there, unless the seek would have taken it.
        let is_removed = |place: usize| self.draft.maps.all[place].value.is_none();
        if let Some(last) = last_skipped
            && (takes_start || self.draft.maps.find(from).is_some_and(is_removed))
        {
            self.draft.maps.note_gap(from.clone()..next.clone().unwrap_or(last));
        }
        Ok(next)
    }
}
