//! What SDK 0.4 said wrongly, or left out, in the schema that it saved. Its places are those with no meaning.

use super::{compare::Index, is_within, places::Place};

/// Corrects `old` by what the `new` code says of the same places.
pub(super) fn correct(old: &mut Vec<Place>, new: &[Place]) {
    let index = Index::of(new, |_| true);
    // It listed what `#[cfg(test)]` leaves out of every module.
    for (whole, part) in new.iter().flat_map(|whole| whole.for_tests.iter().map(move |part| (whole, part))) {
        let path = [&whole.path, ".", part].concat();
        if index.get(&path).is_some() {
            continue;
        }
        old.retain(|place| place.meaning.is_some() || !is_within(&place.path, &path));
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
}

/// The path and meaning of each place that has one now, and may have had none.
pub(super) fn unsaved<'a>(old: &Index<'_>, new: &Index<'a>) -> impl Iterator<Item = (&'a str, &'a str)> {
    let doubtful = new.places().filter(|place| old.get(&place.path).is_some_and(|old| old.meaning.is_none()));
    doubtful.filter_map(|place| Some((&*place.path, place.meaning.as_deref().filter(|it| !it.is_empty())?)))
}
