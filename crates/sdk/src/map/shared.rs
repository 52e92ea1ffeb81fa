//! Entries that a crank has decoded once, and gives out again. Whatever changes an entry drops its copy here.

use std::{any::Any, borrow::Borrow, collections::BTreeMap, rc::Rc};

use vatkeep_abi::{Handle, Key, MapId};

use super::Map;
use crate::{KeyPart, MapKey, Stored, crank, key::with_key};

/// A map's owner and number, and the object in its keys.
type Group = (Handle, u32, Option<Handle>);

/// Each is an `Option<Rc<V>>`.
pub(crate) struct SharedRows(BTreeMap<Group, BTreeMap<Vec<u8>, Box<dyn Any>>>);

impl SharedRows {
    pub const NONE: Self = Self(BTreeMap::new());
}

fn group(map: MapId, key: Key<'_>) -> Group {
    (map.owner, map.number, key.object)
}

impl<K: MapKey, V: Stored + 'static> Map<K, V> {
    /// Like [`Map::get`], for a large entry that many items of a loop need. However often a crank asks for it, it is read
    /// once, and once more after each change.
    pub fn shared<Q: KeyPart + ?Sized>(&self, key: &Q) -> Option<Rc<V>>
    where
        K: Borrow<Q>,
    {
        with_key(key, |key| {
            let group = group(self.id(), key);
            let known = with_rows(|rows| rows.0.get(&group)?.get(key.bytes)?.downcast_ref().cloned());
            known.unwrap_or_else(|| {
                let row = self.fetch(key).map(Rc::new);
                let copy = Box::new(row.clone());
                with_rows(|rows| rows.0.entry(group).or_default().insert(key.bytes.to_vec(), copy));
                row
            })
        })
    }
}

#[inline(always)]
fn with_rows<R>(act: impl FnOnce(&mut SharedRows) -> R) -> R {
    crank::with(|crank| act(&mut crank.shared_rows.borrow_mut()))
}

#[inline(always)]
pub(super) fn forget(map: MapId, key: Key<'_>) {
    #[inline(never)]
    fn forget_now(map: MapId, key: Key<'_>) {
        drop(with_rows(|rows| rows.0.get_mut(&group(map, key))?.remove(key.bytes)));
    }
    if !with_rows(|rows| rows.0.is_empty()) {
        forget_now(map, key);
    }
}

pub(super) fn forget_all(map: MapId) {
    with_rows(|rows| rows.0.retain(|&(owner, number, _), _| MapId { owner, number } != map));
}
