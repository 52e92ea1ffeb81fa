//! The check that an upgrade strands nothing: no stored record, and no call that is still open on older code.
//!
//! Each deploy and upgrade saves its schema in a hidden map of the root, for the next upgrade to compare. Records are
//! migrated only as they are read, so the saved schema also keeps the places that earlier code had. A call may
//! outlast many upgrades, so for as long as any is open, the oldest form of each place is saved too.

mod compare;
mod defaults;
mod names;
mod places;
mod probe;
mod renames;
mod sdk4;
mod shape;

use compare::{Complaint, Index};
pub use defaults::{Fill, Filled, by_name};
use places::Place;
pub use shape::{DescribeHeld, Described, Held, MapField, Part, Shape, Type, Usage};
use vatkeep_abi::{Handle, Key, MapId, NULL_BODY, SCHEMA_KEY, SCHEMA_MAP, TAKE_OVER_KEY, Value};

use crate::{Ref, Result, Vat, bail, crank, ensure};

const SCHEMA: Key<'static> = Key { object: None, bytes: SCHEMA_KEY };
/// The schemas of the codes that calls may be open on, as one.
const EARLIER: Key<'static> = Key { object: None, bytes: b"earlier" };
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
    unsaved_types: bool,
    unsaved_meanings: bool,
}

fn is_among(path: &str, places: &[&str]) -> bool {
    places.iter().any(|outer| is_within(path, outer))
}

fn first(complaints: &[Complaint], excused: Excused, also: &[&str]) -> Option<Complaint> {
    complaints.iter().find(|(path, _)| !is_among(path, excused.stored) && !is_among(path, also)).cloned()
}

fn check_records(old: &[Place], new: &[Place], excused: Excused) -> Result<()> {
    let (stored, old_code) = (Index::of(old, |_| true), Index::of(old, |place| !place.is_retired));
    let new_code = Index::of(new, |_| true);
    let mut unreadable = compare::unreadable(&new_code, &stored, compare::was_required);
    unreadable.extend(compare::reordered(old, new));
    if let Some((path, what)) = first(&unreadable, excused, &[]) {
        bail!(
            "the new code cannot read what may be stored: `{path}` {what}. Make a new field an Option or give it \
             #[serde(default)]; for any other change, give the object or map value a `version` and a `from`. If no \
             record can be affected, list the place in `Vat::UNCHECKED`"
        );
    }
    if let Some((path, what)) = first(&compare::dropped(&old_code, &new_code), excused, excused.dropped) {
        bail!(
            "the new code {what} `{path}`. If that is a rename, keep the old name with #[serde(rename)], #[map(name)] \
             or #[object(name)]; if its data is to be lost, list the place in `Vat::DROPPED`"
        );
    }
    Ok(())
}

/// Checks that what can be read will not be taken for something else.
fn check_meanings(old: &[Place], new: &[Place], excused: Excused) -> Result<()> {
    let may_be_missing = Index::of(old, |place| place.may_be_missing);
    let (old, new) = (Index::of(old, |_| true), Index::of(new, |_| true));
    if let Some((path, what)) = first(&renames::reused(&old, &new), excused, &[]) {
        bail!(
            "`{path}` {what}. Use another name. If no record can be affected, list the place in `Vat::UNCHECKED`"
        );
    }
    if let Some((path, what)) = first(&renames::beside_any_name(&old, &new), excused, &[]) {
        bail!(
            "`{path}` {what}. Give the object or map value a `version` and a `from`. If no record can be affected, \
             list the place in `Vat::UNCHECKED`"
        );
    }
    if let Some((path, what)) = first(&defaults::changed(&may_be_missing, &new), excused, &[]) {
        ensure!(
            what != defaults::UNSAVED,
            "`{path}` {what}. Give the field that value as a default of its own, and list the place in \
             `Vat::UNCHECKED` for this one upgrade"
        );
        bail!(
            "`{path}` {what}. Keep the default, or give the object or map value a `version` and a `from`. If such \
             records are to have the new one, list the place in `Vat::UNCHECKED`"
        );
    }
    let checked = new.places().filter(|place| !is_among(&place.path, excused.stored));
    if let Some(Place { path, kind, .. }) = compare::unproven(&old, checked) {
        bail!(
            "`{path}` is {kind}, and may have an untagged enum whose variants have moved. Once you have checked that it \
             reads what the old code stored, list the place in `Vat::UNCHECKED`. If it is made of #[record]s, later \
             upgrades are checked for you"
        );
    }
    let mut unsaved = String::new();
    for (path, meaning) in sdk4::unsaved(&old, &new).filter(|(path, _)| !is_among(path, excused.stored)) {
        unsaved += &format!(", `{path}` ({meaning})");
    }
    ensure!(
        unsaved.is_empty() || excused.unsaved_meanings,
        "the old code was built with SDK 0.4, which did not save defaults, the types under `deserialize_with` or `with`, or \
         which places are a `Moment`, a set, an untagged variant or a nested record's version. Set \
         `Vat::TYPES_UNCHANGED_SINCE_SDK_4` once you have checked that none of those has changed, nor what `#[cfg]` \
         leaves out: a change there is then not refused, and may lose data. The old code too must have had{}",
        &unsaved[1..]
    );
    Ok(())
}

/// Checks calls that are open on `old`. Returns its places, but for those that the author has now passed over.
fn check_calls(old: &[Place], new: &[Place], excused: Excused) -> Result<Vec<Place>> {
    let (old_code, written) =
        (Index::of(old, |place| !place.is_retired), Index::of(new, |place| place.is_written));
    let mut stranded = compare::unreadable(&old_code, &written, |_, written| !written.may_be_skipped);
    stranded.extend(compare::misnamed(&old_code, &written));
    stranded.extend(defaults::changed(&old_code, &written));
    if let Some((path, what)) = first(&stranded, excused, excused.open_calls) {
        bail!(
            "calls are open on the old code, which cannot read what the new code stores: `{path}` {what}. Upgrade \
             once they have finished. If they never read that place, or you will cancel them, list it in \
             `Vat::DESPITE_OPEN_CALLS`"
        );
    }
    for (path, what) in &stranded {
        crate::info!("open calls cannot read `{path}`, which {what}");
    }
    let is_kept = |place: &&Place| !place.is_retired && !stranded.iter().any(|(path, _)| *path == place.path);
    Ok(old.iter().filter(is_kept).cloned().collect())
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

fn check_and_save(root: Handle, is_upgrade: bool, excused: Excused) -> Result<()> {
    let map = MapId { owner: root, number: SCHEMA_MAP };
    let saved = |key| crank::host(|host| Ok(host.map_get(map, key)?.map(|value| value.body.to_vec())));
    let save = |key, places: &[Place]| {
        let body = places::write(places);
        crank::host(|host| {
            host.map_set(map, key, (!body.is_empty()).then_some(Value { body: &body, refs: &[] }))
        });
    };
    let mut new = places::of_classes(crank::with(|crank| crank.classes.get()));
    if let Some((path, what)) =
        compare::unsound(new.iter().filter(|place| !is_among(&place.path, excused.stored)))
    {
        bail!("`{path}` {what}");
    }
    if !is_upgrade {
        save(SCHEMA, &new);
        return Ok(());
    }
    let (names, schema) = (saved(NAMES), saved(SCHEMA));
    ensure!(
        names.is_none() && schema.is_some() || excused.unsaved_types,
        "the old code was built with SDK 0.3 or earlier, and did not save its types. Once you have checked that the \
         new code reads all that it stored, set `Vat::TYPES_UNCHANGED_SINCE_SDK_3`"
    );
    let has_calls = crank::host(|host| host.has_open_calls());
    if let Some(names) = names {
        let old = names::read(vatkeep_guest::text(&names).unwrap_or_default());
        let new = names::cut_down(&new, &old);
        check_records(&old, &new, excused)?;
        if has_calls {
            check_calls(&old, &new, excused)?;
        }
        save(NAMES, &[]);
    }
    let mut old = places::read(&schema.unwrap_or_default());
    sdk4::correct(&mut old, &new);
    check_records(&old, &new, excused)?;
    check_meanings(&old, &new, excused)?;
    if let Some((path, what)) = first(&renames::maybe_renamed(&old, &new), excused, &[]) {
        bail!("`{path}` {what}");
    }
    let mut earlier = Vec::new();
    if has_calls {
        earlier = check_calls(&old, &new, excused)?;
        if let Some(oldest) = saved(EARLIER) {
            earlier = check_calls(&places::read(&oldest), &new, excused)?;
        }
        // What the new code only reads, such as an alias, has not been checked against older code.
        let index = Index::of(&earlier, |_| true);
        let added = new.iter().filter(|place| place.is_written && index.get(&place.path).is_none());
        earlier.extend(added.cloned().collect::<Vec<_>>());
    }
    save(EARLIER, &earlier);
    defaults::inherit(&old, &mut new);
    new.extend(retired(&old, &new, excused));
    save(SCHEMA, &new);
    Ok(())
}

/// Saves this code's schema, unless it would strand something. A schema cannot tell everything, so this also reads the
/// root and a sample of each of its maps, and traps if it cannot.
pub(crate) fn adopt<V: Vat>(root: Ref<V>, is_upgrade: bool) -> Result<()> {
    let excused = Excused {
        stored: V::UNCHECKED,
        dropped: V::DROPPED,
        open_calls: V::DESPITE_OPEN_CALLS,
        unsaved_types: V::TYPES_UNCHANGED_SINCE_SDK_3,
        unsaved_meanings: V::TYPES_UNCHANGED_SINCE_SDK_4,
    };
    check_and_save(root.handle(), is_upgrade, excused)?;
    if is_upgrade {
        let (map, key) =
            (MapId { owner: root.handle(), number: SCHEMA_MAP }, Key { object: None, bytes: TAKE_OVER_KEY });
        let mark = V::TAKE_OVER.map(|_| Value { body: NULL_BODY, refs: &[] });
        crank::host(|host| host.map_set(map, key, mark));
    }
    root.read(|root| {
        root.sample_maps(|map| {
            let path = [V::NAME, ".maps.", map].concat();
            !V::UNCHECKED.iter().any(|place| is_within(place, &path) || is_within(&path, place))
        });
    });
    Ok(())
}
