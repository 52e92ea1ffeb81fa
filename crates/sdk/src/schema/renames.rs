//! Data stays under its name, so a name must not pass from one thing to another.

use std::ptr;

use super::{
    compare::{self, COMPACT, Complaint, Index},
    is_within,
    places::{Place, Role, parts_of},
    sdk4,
};

fn has_stored_name(place: &Place) -> bool {
    matches!(place.role, Role::Class | Role::Map | Role::Field | Role::Variant)
}

/// Each place whose name may hold the data of another: of one that was dropped, or by a change of aliases.
pub(super) fn reused(old: &Index<'_>, new: &Index<'_>) -> Vec<Complaint> {
    let complain = |place: &Place| {
        let before = old.get(&place.path)?;
        if before.is_retired {
            return Some("was dropped, and would come back with what is left of its data".to_owned());
        }
        let path = |name: &str| [place.parent(), name].join(".");
        let is_variant = place.role == Role::Variant;
        // SDK 0.4 did not save whose alias a variant's name was, only that it was not written.
        if is_variant && before.names.is_empty() {
            let was_written = |path: &str| old.get(path).is_some_and(|old| old.is_written);
            let is_split =
                was_written(place.parent()) && !place.names.iter().any(|it| was_written(&path(it)));
            return is_split.then(|| "was an alias, and would be a variant of its own".to_owned());
        }
        let has_moved = |name: &&String| {
            before.names.contains(name) != place.names.contains(name)
                && old.get(&path(name)).and(new.get(&path(name))).is_some()
        };
        // An alias may join two variants, since a value has only one, unless they tell entries apart.
        let may_join = || is_variant && !new.places().any(|outer| outer.is_key_of_entries(&place.path));
        let joined = || place.names.iter().find(has_moved).filter(|_| !may_join());
        let name = before.names.iter().find(has_moved).or_else(joined)?;
        let were = match (is_variant, before.names.contains(name)) {
            (true, true) => "one variant, and would be two",
            (true, false) => "two keys, and would be one",
            (_, true) => "one field, and would be two",
            _ => "two fields, and would be one",
        };
        Some(format!("and `{name}` were {were}"))
    };
    let named = new.places().filter(|place| has_stored_name(place));
    named.filter_map(|place| Some((place.path.clone(), complain(place)?))).collect()
}

/// Each field that comes or goes beside a flattened map, which holds every name that is no field.
pub(super) fn beside_any_name(old: &Index<'_>, new: &Index<'_>) -> Vec<Complaint> {
    let mut complaints = Vec::new();
    for map in new.places().filter(|place| place.takes_any_name()) {
        let gone = old.places().filter(|it| new.get(&it.path).is_none());
        let is_new = |it: &&Place| {
            old.get(&it.path).is_none() && old.get(&map.path).is_some_and(|was| !sdk4::left_out(was, it))
        };
        let changes = gone.map(|it| (it, "is gone, and its data would be an entry of")).chain(
            new.places().filter(is_new).map(|it| (it, "is new, and would take any entry of its name from")),
        );
        for (field, what) in changes.filter(|(it, _)| it.parent() == map.parent()) {
            complaints.push((field.path.clone(), [what, " the flattened `", map.name(), "`"].concat()));
        }
    }
    complaints
}

/// Whether `part`, which ends with its own place, would read all that `old` has stored at `other`.
fn could_be(part: &[Place], other: &Place, old: &[Place]) -> bool {
    let [.., place] = part else { return false };
    let rename = |inner: &Place| Place {
        path: [&place.path, &inner.path[other.path.len()..]].concat(),
        parent_bytes: match inner.path == other.path {
            true => place.parent_bytes,
            false => inner.parent_bytes - other.path.len() + place.path.len(),
        },
        kind: inner.kind.replace(&other.path, &place.path),
        ..inner.clone()
    };
    compare::can_read(place, &rename(other)) && {
        let renamed: Vec<_> = old.iter().filter(|it| is_within(&it.path, &other.path)).map(rename).collect();
        let part = Index::of(part, |_| true);
        compare::unreadable(&part, &Index::of(&renamed, |_| true), compare::was_required).is_empty()
            && compare::dropped(&Index::of(&renamed, |place| !place.is_retired), &part).is_empty()
    }
}

/// Each place that is new or has passed another, and could be that other. Code that renames one thing and gives its name
/// to a new one has just the types of code that adds one, and a swap of names those of a new order. Only its author can tell.
pub(super) fn maybe_renamed(old: &[Place], new: &[Place]) -> Vec<Complaint> {
    let index = Index::of(old, |_| true);
    let mut families = vec![new.split_inclusive(|place| place.role == Role::Class).collect::<Vec<_>>()];
    for (at, whole) in new.iter().enumerate() {
        // These go by order, which is checked.
        if index.get(&whole.path).is_some_and(|old| !old.kind.starts_with(COMPACT) && !whole.is_untagged()) {
            families.push(parts_of(new, at));
        }
    }
    let complain = |family: &[(&[Place], Option<&Place>)], nth: usize| {
        let (part, before) = family[nth];
        let place = part.last().filter(|place| has_stored_name(place) && !place.is_stated)?;
        let is_alias =
            || place.names.iter().any(|name| index.get(&[place.parent(), name].join(".")).is_some());
        let others = match before {
            Some(_) => &family[nth + 1..],
            None if is_alias() => return None,
            None => family,
        };
        let other = others.iter().find_map(|(other, was)| {
            let was = (*was)?;
            other.last().filter(|other| {
                // Both are in `old`, which is in the order of declaration.
                let has_passed = |before: &Place| {
                    ptr::from_ref(was) < ptr::from_ref(before)
                        && !other.is_stated
                        && !place.names.iter().any(|name| name == other.name())
                };
                before.is_none_or(has_passed) && could_be(part, was, old)
            })
        })?;
        let attribute = match place.role {
            Role::Class => "object(name",
            Role::Map => "map(name",
            _ => "serde(rename",
        };
        let (own, other) = (place.name(), other.name());
        let what = format!(
            "is new or has moved, and may be `{other}` renamed. Say which with #[{attribute} = \"..\")]: `{own}` if it \
             is not, or `{other}` if it is to have that one's data"
        );
        Some((place.path.clone(), what))
    };
    // Every pair in a family is looked at, so each member is looked up only once.
    let of_family = |family: Vec<&[Place]>| {
        let family: Vec<_> =
            family.into_iter().map(|part| (part, part.last().and_then(|it| index.get(&it.path)))).collect();
        (0..family.len()).filter_map(|nth| complain(&family, nth)).collect::<Vec<_>>()
    };
    families.into_iter().flat_map(of_family).collect()
}
