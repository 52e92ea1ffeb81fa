//! The names under which a vat's code stores things, and the check that an upgrade has not renamed one.
//!
//! A map or an optional field under a new name would read as empty, and what was stored would be lost without a sign.
//! So each deploy and upgrade saves its list in a hidden map of the root, for the next upgrade to compare.

use std::marker::PhantomData;

use vatkeep_abi::{Handle, Key, MapId, Value};

use crate::{Result, Stored, bail, crank};

/// The hash of the empty name, which no map of a vat's own can have.
const HIDDEN_MAP: u32 = 0x811c_9dc5;
const KEY: Key<'static> = Key { object: None, bytes: &[] };

#[derive(Default)]
pub struct Names {
    /// A line for each name: where it is, a tab, and itself.
    lines: String,
    place: String,
    /// The types that `place` is inside, since one may contain itself.
    types: Vec<&'static str>,
}

impl Names {
    #[inline(never)]
    pub fn within(&mut self, name: &str, describe: fn(&mut Self)) {
        let outer = self.place.len();
        self.place.extend([if outer == 0 { "" } else { "." }, name]);
        describe(self);
        self.place.truncate(outer);
    }

    #[inline(never)]
    pub fn field(&mut self, name: &str, describe: fn(&mut Self)) {
        self.lines.extend([&self.place, "\t", name, "\n"]);
        self.within(name, describe);
    }

    #[inline(never)]
    pub fn record(&mut self, type_name: &'static str, describe: fn(&mut Self)) {
        if !self.types.contains(&type_name) {
            self.types.push(type_name);
            describe(self);
            self.types.pop();
        }
    }
}

/// A field's type, which has names to give only if it is [`Stored`]. Method lookup chooses between the two.
pub struct Held<T: ?Sized>(pub PhantomData<T>);

pub trait DescribeHeld {
    fn describe(&self, _: &mut Names) {}
}

impl<T: ?Sized> DescribeHeld for Held<T> {}

impl<T: Stored> DescribeHeld for &Held<T> {
    fn describe(&self, names: &mut Names) {
        T::describe(names);
    }
}

/// Each place and name that `these` has and `those` lacks.
fn only_in<'a>(these: &'a [u8], those: &[u8]) -> Vec<(&'a [u8], &'a [u8])> {
    let is_end = |byte: &u8| *byte == b'\n';
    let lines = these.split(is_end).filter(|line| !those.split(is_end).any(|other| other == *line));
    lines.filter_map(|line| Some(line.split_at(line.iter().position(|byte| *byte == b'\t')?))).collect()
}

/// Saves this code's names, unless one of them seems to take the place of one that the last code had.
pub(crate) fn save(root: Handle) -> Result<()> {
    let mut names = Names::default();
    for class in crank::with(|crank| crank.classes.get()) {
        names.within(class.name, class.describe);
    }
    let (map, new) = (MapId { owner: root, number: HIDDEN_MAP }, names.lines.as_bytes());
    let old =
        crank::host(|host| Ok(host.map_get(map, KEY)?.map(|old| old.body.to_vec()))).unwrap_or_default();
    let gone = only_in(&old, new);
    for (place, added) in if gone.is_empty() { Vec::new() } else { only_in(new, &old) } {
        if let Some((_, removed)) = gone.iter().find(|(other, _)| *other == place) {
            let [place, removed, added] =
                [place, &removed[1..], &added[1..]].map(|text| str::from_utf8(text).unwrap_or("?"));
            bail!(
                "`{place}` loses `{removed}` and gains `{added}`. If that is a rename, keep the old name with \
                 #[serde(rename)] or #[map(name)]; if not, remove the one in an upgrade of its own"
            );
        }
    }
    crank::host(|host| host.map_set(map, KEY, Some(Value { body: new, refs: &[] })));
    Ok(())
}
