//! The schema that code built with SDK 0.2 or 0.3 saved, which has only the names of fields and maps.
//!
//! Each line is a path, a tab and a name. Its paths skip containers and tuples, and have a version after every record,
//! nested or not. Both sides are cut down to what those paths can tell apart.

use super::{
    compare::Index,
    places::{Place, Role},
};

fn is_version(step: &str) -> bool {
    step.strip_prefix('v').is_some_and(|number| number.parse::<u8>().is_ok())
}

/// The steps of a path, with no item and only the first version.
fn steps(path: &str) -> Vec<&str> {
    let mut has_version = false;
    let steps = path.split('.').map(|step| step.split('[').next().unwrap_or(step));
    steps.filter(|step| !is_version(step) || !std::mem::replace(&mut has_version, true)).collect()
}

pub(super) fn read(lines: &str) -> Vec<Place> {
    let mut places: Vec<Place> = Vec::new();
    let mut named = Vec::new();
    for (path, name) in lines.lines().filter_map(|line| line.split_once('\t')) {
        let mut parent = String::new();
        for (nth, step) in steps(path).into_iter().enumerate() {
            let role = match step {
                _ if nth == 0 => Role::Class,
                _ if is_version(step) => Role::Version,
                "maps" if nth == 1 => Role::Map,
                // Unless a line names it, and so takes its place.
                _ => Role::Variant,
            };
            let place = Place::new(&parent, step, role);
            parent.clone_from(&place.path);
            places.push(place);
        }
        let role =
            if places.last().is_some_and(|last| last.role == Role::Map) { Role::Map } else { Role::Field };
        named.push(Place { is_required: role == Role::Field, ..Place::new(&parent, name, role) });
    }
    places.extend(named);
    places
}

/// The places of `schema` that can be compared with `old`, as its paths would have them.
pub(super) fn cut_down(schema: &[Place], old: &[Place]) -> Vec<Place> {
    let (old_index, mut places) = (Index::of(old, |_| true), Vec::new());
    for place in schema {
        let parent = steps(place.parent()).join(".");
        let path = [&parent, &place.path[place.parent_bytes..]].concat();
        let has_fields = || old.iter().any(|old| old.parent() == parent);
        let is_known = match place.role {
            Role::Item => place.path.ends_with(".maps"),
            // Neither a variant with no named field nor a value that is no record left a line.
            Role::Variant => old_index.get(&path).is_some(),
            Role::Version => place.name() != "v1" || old_index.get(&path).is_some(),
            Role::Field => has_fields(),
            Role::Class | Role::Map => true,
        };
        if is_known {
            // The list does not say which fields the old code can do without, so none that remains is held against it.
            let (parent_bytes, kind) = (parent.len(), String::new());
            places.push(Place { path, parent_bytes, kind, may_be_skipped: false, ..place.clone() });
        }
    }
    places
}
