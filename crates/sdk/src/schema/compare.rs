//! Whether one code can read all that another may store.

use super::{
    is_within,
    places::{Place, Role, parts_of},
    probe::Inside,
    sdk4,
    shape::{MADE, SET},
};

pub(super) const COMPACT: &str = "a compact struct of";

/// A path, and what is wrong there.
pub(super) type Complaint = (String, String);

/// In the order of their paths. Of two with one path, the later stays.
pub(super) struct Index<'a>(Vec<&'a Place>);

impl<'a> Index<'a> {
    #[inline(never)]
    pub fn of(places: &'a [Place], keep: fn(&Place) -> bool) -> Self {
        let mut index = Self(Vec::new());
        for place in places.iter().filter(|place| keep(place)) {
            match index.search(&place.path) {
                Ok(nth) => index.0[nth] = place,
                Err(nth) => index.0.insert(nth, place),
            }
        }
        index
    }

    #[inline(never)]
    fn search(&self, path: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|place| place.path.as_str().cmp(path))
    }

    pub fn get(&self, path: &str) -> Option<&'a Place> {
        self.search(path).ok().map(|nth| self.0[nth])
    }

    /// Whether it has the parent of `place`, which is then read or written field by field.
    fn reaches(&self, place: &Place) -> bool {
        place.role == Role::Class || self.get(place.parent()).is_some()
    }

    pub fn places(&self) -> impl Iterator<Item = &'a Place> {
        self.0.iter().copied()
    }
}

/// The bits of an integer's magnitude, and whether it may be negative.
fn integer(kind: &str) -> Option<(u32, bool)> {
    let is_signed = kind.starts_with('i');
    let bits: u32 = kind.strip_prefix(['u', 'i'])?.parse().ok()?;
    Some((bits - u32::from(is_signed), is_signed))
}

/// A compact struct reads the ordinary form, and a compact one whose fields are its own first ones, if the others
/// have defaults. Its kind lists its fields, with a `?` after each that has one, which older records may lack.
fn compact_can_read(read: &str, written: &str) -> bool {
    let Some(read) = read.strip_prefix(COMPACT) else { return false };
    let Some(written) = written.strip_prefix(COMPACT) else { return written.starts_with("a struct") };
    let mut read = read.split(' ');
    written.split(' ').all(|written| {
        read.next().is_some_and(|read| read == written || read.strip_suffix('?') == Some(written))
    }) && read.all(|added| added.ends_with('?'))
}

pub(super) fn can_read(reader: &Place, writer: &Place) -> bool {
    let (read, written) = (reader.kind.as_str(), writer.kind.as_str());
    let is_wider = match (integer(read), integer(written)) {
        // Serde's copy holds no more than 64 bits.
        (Some((65.., _)), _) if reader.is_copied => false,
        (Some(read), Some(written)) => read.0 >= written.0 && read.1 >= written.1,
        _ => matches!((read, written), ("f64", "f32") | ("String", "char")),
    };
    let is_struct = |kind: &str| kind.starts_with("a struct");
    // `null` would be read as `None`.
    let may_be_null = matches!(written, "null" | "Any") || writer.is_untagged();
    let options_agree =
        reader.options == writer.options || (reader.options, writer.options) == (1, 0) && !may_be_null;
    let meanings_agree = match (reader.meaning.as_deref(), writer.meaning.as_deref()) {
        (Some(read), Some(written)) => read == written || (read, written) == ("", SET),
        _ => true,
    };
    read.is_empty()
        || written.is_empty()
        || read == "Any"
        || options_agree
            && meanings_agree
            && (read == written
                || is_struct(read) && is_struct(written)
                || compact_can_read(read, written)
                || is_wider && reader.role != Role::Map)
}

fn describe(place: &Place) -> String {
    let around = |text: &str| text.repeat(place.options.into());
    let meaning =
        place.meaning.iter().filter(|it| !it.is_empty()).map(|it| [" (", it, ")"].concat()).collect();
    [around("Option<"), place.kind.clone(), around(">"), meaning].concat()
}

/// Whether a field that is `required` is in every record that may be `stored`.
pub(super) fn was_required(required: &Place, stored: &Place) -> bool {
    stored.is_required && stored.names.iter().all(|name| required.names.contains(name))
}

/// What `reader` could not read of what `writer` has. `is_there` says whether a field is in all of its records.
pub(super) fn unreadable(
    reader: &Index<'_>,
    writer: &Index<'_>,
    is_there: fn(required: &Place, written: &Place) -> bool,
) -> Vec<Complaint> {
    let mut complaints = Vec::new();
    let mut complain = |place: &Place, what: String| complaints.push((place.path.clone(), what));
    for written in writer.places() {
        let is_strict =
            || reader.get(written.parent()).is_some_and(|parent| parent.kind.ends_with("other fields"));
        match (reader.get(&written.path), written.role) {
            (Some(read), _) if can_read(read, written) => {}
            (Some(read), role) => {
                let what = if role == Role::Map { "has keys of" } else { "is" };
                complain(
                    read,
                    format!("{what} {}, and would be read as {}", describe(written), describe(read)),
                );
            }
            (None, _) if !reader.reaches(written) => {}
            (None, Role::Version) => complain(written, "is a version that it does not have".to_owned()),
            (None, Role::Variant) => complain(written, "is a variant that it does not have".to_owned()),
            (None, Role::Field) if is_strict() => complain(written, "is a field that it denies".to_owned()),
            (None, _) => {}
        }
    }
    for required in reader.places().filter(|place| place.is_required && writer.reaches(place)) {
        let written = |name: &String| writer.get(&[required.parent(), name].join("."));
        let mut candidates = required.names.iter().filter_map(written).chain(writer.get(&required.path));
        if !candidates.any(|written| is_there(required, written)) {
            complain(required, "is a field that it requires, and may be missing".to_owned());
        }
    }
    complaints
}

/// Each object type, map and field whose data the new code would leave behind, whether it is renamed, moved or removed.
pub(super) fn dropped(old: &Index<'_>, new: &Index<'_>) -> Vec<Complaint> {
    let is_of_newest_version = |place: &Place| {
        new.places().any(|it| it.role == Role::Version && it.is_written && is_within(&place.path, &it.path))
    };
    let complain = |place: &Place| {
        let what = match (new.get(&place.path), place.role) {
            (Some(read), _) if read.kind == "Any" && !matches!(&*place.kind, "Any" | "") => "makes `Any` of",
            (Some(read), _) if read.is_only_read && place.is_written && is_of_newest_version(read) => {
                "no longer writes the field"
            }
            (None, Role::Class) => "lacks the object type",
            (None, Role::Map) => "lacks the map",
            (None, Role::Field) => "lacks the field",
            _ => return None,
        };
        Some((place.path.clone(), what.to_owned()))
    };
    old.places().filter(|place| new.reaches(place)).filter_map(complain).collect()
}

/// Each field that `writer` stores under a name that `reader` does not know for it. It would read as empty.
pub(super) fn misnamed(reader: &Index<'_>, writer: &Index<'_>) -> Vec<Complaint> {
    let complain = |written: &Place| {
        let known = written.names.iter().filter_map(|name| reader.get(&[written.parent(), name].join(".")));
        // The schema of SDK 0.3 does not say which names belong together.
        let knows = |known: &&Place| match &known.names[..] {
            [] => reader.get(&written.path).is_some(),
            names => names.iter().any(|name| name == written.name()),
        };
        let what = format!("is a field that it would not find as `{}`", written.name());
        known
            .filter(|known| !knows(known))
            .map(|known| (known.path.clone(), what.clone()))
            .collect::<Vec<_>>()
    };
    writer
        .places()
        .filter(|place| place.role == Role::Field && place.names.len() > 1)
        .flat_map(complain)
        .collect()
}

/// Each untagged enum in which a stored value might now fit an earlier variant than its own.
pub(super) fn reordered(old: &[Place], new: &[Place]) -> Vec<Complaint> {
    fn form(place: &Place) -> (&str, &str, u8, bool) {
        (&place.path, &place.kind, place.options, place.is_required)
    }
    let complain = |(at, place): (usize, &Place)| {
        let was_at = old.iter().position(|old| old.path == place.path && !old.is_retired)?;
        let (before, is_listed) =
            (parts_of(old, was_at), |part: &&Place| !sdk4::left_out(&old[was_at], part));
        let now = parts_of(new, at);
        let (last, others) = before.split_last()?;
        let name = |variant: &[Place]| variant.last().map(|place| place.path.clone());
        let is_kept = others
            .iter()
            .zip(&now)
            .all(|(old, new)| old.iter().map(form).eq(new.iter().filter(is_listed).map(form)))
            && now.get(others.len()).is_none_or(|new| name(new) == name(last));
        let what =
            "is read by the order of its variants, of which only the last may change or be followed by more";
        (!is_kept).then(|| (place.path.clone(), what.to_owned()))
    };
    // SDK 0.4 did not say which enums were partly untagged, so the new code is asked.
    new.iter().enumerate().filter(|(_, place)| place.is_untagged()).filter_map(complain).collect()
}

/// The first place that may be stored, and that nothing shows to be free of untagged enums.
pub(super) fn unproven<'a>(
    stored: &Index<'_>,
    mut places: impl Iterator<Item = &'a Place>,
) -> Option<&'a Place> {
    places.find(|place| {
        stored.get(&place.path).is_some() && place.inside.is_some_and(|look| look() != Inside::Tagged)
    })
}

/// The first place at which a value could not be read back, or be shown to be the same.
pub(super) fn unsound<'a>(mut places: impl Iterator<Item = &'a Place>) -> Option<Complaint> {
    let complain = |place: &Place| {
        let what = match &*place.kind {
            "u128" | "i128" if place.is_copied && !place.path.contains(MADE) => {
                "which serde cannot read within a tagged, untagged or flattened type"
            }
            _ if place.is_written && place.inside.is_some_and(|look| look() == Inside::Untagged) => {
                "and has an untagged enum that could be read as another variant unseen. Make it, and each type around it, a \
                 #[record]. In that upgrade, or if no two of its variants are ever written alike, list the place in `Vat::UNCHECKED`"
            }
            _ => return None,
        };
        Some((place.path.clone(), format!("is {}, {what}", place.kind)))
    };
    places.find_map(complain)
}
