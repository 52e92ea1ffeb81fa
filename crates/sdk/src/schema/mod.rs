//! The check that an upgrade strands nothing: no stored record, and no call that is still open on older code.
//!
//! Each deploy and upgrade saves its schema in a hidden map of the root, for the next upgrade to compare. Records are
//! migrated only as they are read, so the saved schema also keeps the places that earlier code had. Reading is
//! transitive, so it is enough for each code to be compared with the last.

mod compare;
mod names;
mod places;
mod shape;

use compare::{Complaint, Index};
use places::Place;
pub use shape::{DescribeHeld, Described, Held, Part, Shape, Type, Usage};
use vatkeep_abi::{Handle, Key, MapId, Value, ValueBuf};

use crate::{Ref, Result, Vat, bail, crank};

/// The hash of the empty name, which no map of a vat's own can have.
const HIDDEN_MAP: u32 = 0x811c_9dc5;
const SCHEMA: Key<'static> = Key { object: None, bytes: b"schema" };
/// See [`names`].
const NAMES: Key<'static> = Key { object: None, bytes: &[] };

fn is_within(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
}

/// The places that a vat's author has excused from each part of the check.
#[derive(Clone, Copy)]
struct Excused {
    stored: &'static [&'static str],
    dropped: &'static [&'static str],
    open_calls: &'static [&'static str],
}

fn is_among(path: &str, places: &[&str]) -> bool {
    places.iter().any(|outer| is_within(path, outer))
}

fn check(old: &[Place], new: &[Place], excused: Excused) -> Result<()> {
    let first = |complaints: Vec<Complaint>, also: &[&str]| {
        complaints.into_iter().find(|(path, _)| !is_among(path, excused.stored) && !is_among(path, also))
    };
    let (stored, old_code) = (Index::of(old, |_| true), Index::of(old, |place| !place.is_retired));
    let (new_code, written) = (Index::of(new, |_| true), Index::of(new, |place| place.is_written));
    let was_required = |required: &Place, stored: &Place| {
        stored.is_required && stored.names.iter().all(|name| required.names.contains(name))
    };
    if let Some((path, what)) = first(compare::unreadable(&new_code, &stored, was_required), &[]) {
        bail!(
            "the new code cannot read what may be stored: `{path}` {what}. Make a new field an Option or give it \
             #[serde(default)]; for any other change, give the object or map value a `version` and a `from`. If no \
             record can be affected, list the place in `Vat::UNCHECKED`"
        );
    }
    if let Some((path, what)) = first(compare::dropped(&old_code, &new_code), excused.dropped) {
        bail!(
            "the new code {what} `{path}`. If that is a rename, keep the old name with #[serde(rename)], #[map(name)] \
             or #[object(name)]; if its data is to be lost, list the place in `Vat::DROPPED`"
        );
    }
    let stranded = compare::unreadable(&old_code, &written, |_, written| !written.may_be_skipped);
    if let Some((path, what)) = first(stranded, excused.open_calls)
        && crank::host(|host| host.has_open_calls())
    {
        bail!(
            "calls are open on the old code, which cannot read what the new code stores: `{path}` {what}. Upgrade \
             once they have finished. If they never read that place, or you will cancel them, list it in \
             `Vat::DESPITE_OPEN_CALLS`"
        );
    }
    Ok(())
}

/// What `old` has and `new` lacks.
fn retired(old: &[Place], new: &[Place], excused: Excused) -> Vec<Place> {
    let new = Index::of(new, |_| true);
    let gone =
        old.iter().filter(|place| new.get(&place.path).is_none() && !is_among(&place.path, excused.stored));
    // Records that are written from now on lack it, unless its parent has gone too.
    let retire = |place: &Place| Place {
        is_retired: true,
        is_required: place.is_required && new.get(place.parent()).is_none(),
        ..place.clone()
    };
    gone.map(retire).collect()
}

fn check_and_save(root: Handle, excused: Excused) -> Result<()> {
    let map = MapId { owner: root, number: HIDDEN_MAP };
    let saved = |key| crank::host(|host| Ok(host.map_get(map, key)?.map(Value::to_buf)));
    let mut new = places::of_classes(crank::with(|crank| crank.classes.get()));
    if let Some(ValueBuf { body, .. }) = saved(NAMES) {
        let old = names::read(vatkeep_guest::text(&body).unwrap_or_default());
        check(&old, &names::cut_down(&new, &old), excused)?;
        crank::host(|host| host.map_set(map, NAMES, None));
    }
    if let Some(old) = saved(SCHEMA) {
        let old = places::read(&old.body);
        check(&old, &new, excused)?;
        new.extend(retired(&old, &new, excused));
    }
    crank::host(|host| host.map_set(map, SCHEMA, Some(Value { body: &places::write(&new), refs: &[] })));
    Ok(())
}

/// Saves this code's schema, unless it would strand something. A schema cannot tell everything, so this also reads the
/// root and a sample of each of its maps, and traps if it cannot.
pub(crate) fn adopt<V: Vat>(root: Ref<V>) -> Result<()> {
    check_and_save(
        root.handle(),
        Excused { stored: V::UNCHECKED, dropped: V::DROPPED, open_calls: V::DESPITE_OPEN_CALLS },
    )?;
    root.read(|root| {
        root.sample_maps(|map| {
            let path = [V::NAME, ".maps.", map].concat();
            !V::UNCHECKED.iter().any(|place| is_within(place, &path) || is_within(&path, place))
        });
    });
    Ok(())
}
