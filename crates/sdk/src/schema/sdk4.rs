//! What SDK 0.4 said wrongly, or left out, in the schema that it saved. Its places are those with no meaning.

use super::{
    compare::Index,
    is_within,
    places::{Place, Role},
    shape::{MADE, UNREAD},
};

/// Whether SDK 0.4 saved `whole`, and so listed nothing like `part` in it.
pub(super) fn left_out(whole: &Place, part: &Place) -> bool {
    whole.meaning.is_none() && part.is_unlisted_by_sdk_4()
}

/// Corrects `old` by what the `new` code says of the same places.
pub(super) fn correct(old: &mut Vec<Place>, new: &[Place]) {
    let (index, mut lacked) = (Index::of(new, |_| true), Vec::new());
    // It listed all that is under `#[cfg]`. No module had what is for tests, and the old one may have lacked the rest.
    for (whole, &(part, is_for_tests)) in
        new.iter().flat_map(|whole| whole.under_cfg.iter().map(move |part| (whole, part)))
    {
        let path = [&whole.path, ".", part].concat();
        let is_part = |place: &Place| place.meaning.is_none() && is_within(&place.path, &path);
        match index.get(&path) {
            None if is_for_tests => old.retain(|place| !is_part(place)),
            None => continue,
            Some(now) if now.role == Role::Field => lacked.push(path),
            // Its types still count, but it has no place in the order.
            Some(_) if whole.is_untagged() => {
                let variant: Vec<_> = old.extract_if(.., |place| is_part(place)).collect();
                old.extend(variant);
            }
            Some(_) => {}
        }
        for compact in old.iter_mut().filter(|place| place.meaning.is_none() && place.path == whole.path) {
            let is_other = |word: &&str| word.trim_end_matches('?') != ["`", part, "`"].concat();
            compact.kind = compact.kind.split(' ').filter(is_other).collect::<Vec<_>>().join(" ");
        }
    }
    // It took a newtype of an `Option` for a field that may be missing.
    for place in
        old.iter_mut().filter(|place| place.meaning.is_none() && place.options > 0 && !place.is_retired)
    {
        place.is_required =
            !place.may_be_skipped && index.get(&place.path).is_some_and(|new| new.is_required);
    }
    for place in old.iter_mut().filter(|place| place.meaning.is_none() && lacked.contains(&place.path)) {
        place.is_required = false;
    }
}

/// Each place that may have been something else than SDK 0.4's schema says, and what must be true of it.
pub(super) fn unsaved<'a>(old: &Index<'_>, new: &Index<'a>) -> impl Iterator<Item = (&'a str, &'a str)> {
    new.places().filter_map(|place| {
        let is_map_beside = |map: &Place| {
            map.takes_any_name()
                && map.parent() == place.parent()
                && old.get(&map.path).is_some_and(|was| left_out(was, place))
        };
        if place.kind == UNREAD && new.places().any(is_map_beside) {
            return Some((&*place.path, "this field that is never read"));
        }
        let before = old.get(&place.path).filter(|old| old.meaning.is_none())?;
        let what = match place.meaning.as_deref() {
            _ if place.kind == "Any" => return None,
            _ if new.get(&Place::new(&place.path, MADE, Role::Item).path).is_some() => {
                "this type, with all that is in it"
            }
            Some(meaning) if !meaning.is_empty() => meaning,
            _ if before.role == Role::Field && !before.is_required && !place.is_required => "this default",
            _ if before.kind.contains("u64") => "no Moment",
            _ if before.kind.starts_with("an enum") => "these tags",
            _ => return None,
        };
        Some((&*place.path, what))
    })
}
