//! A schema: every place at which a vat's code stores something, by its path.
//!
//! `Shop.v1.recent[].paid` is a field of the items of a list in version 1 of an object, and `Shop.maps.orders.v2.paid`
//! a field of a map's values.
//!
//! Every module has this code, so it is kept small: a place is stored as one line of text, not through serde.

use super::{
    defaults::{self, Filler},
    is_within,
    probe::Inside,
    shape::{MADE, MapField, Part, SET, Shape, TUPLE, Type, UNREAD, Usage},
};
use crate::vat::Class;

const FLATTENED: &str = "flattened";
/// Ends the kind of a type that does not describe itself.
pub(super) const NO_RECORD: &str = "and not a #[record])";

#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub(super) enum Role {
    Class,
    Map,
    Version,
    Field,
    Variant,
    #[default]
    Item,
}

#[derive(Clone, Default)]
pub(super) struct Place {
    pub path: String,
    /// How much of the path is its parent's.
    pub parent_bytes: usize,
    pub role: Role,
    /// What is stored here, or for a map, its key. It is empty if that is not known.
    pub kind: String,
    /// What tells it from others of its kind, such as being a set. SDK 0.4 did not say.
    pub meaning: Option<String>,
    /// Serde reads it from a copy, as it does all within a tagged, untagged or flattened type. This is not stored.
    pub is_copied: bool,
    /// For a type that is no `#[record]`. Asking runs the type's own code. This is not stored.
    pub inside: Option<fn() -> Inside>,
    /// Its author has stated its name. This is not stored.
    pub is_stated: bool,
    /// The paths, from this, of parts under `#[cfg]`, and whether only tests have each. This is not stored.
    pub under_cfg: &'static [(&'static str, bool)],
    /// How many `Option`s are around it.
    pub options: u8,
    /// A field's or variant's names, this one among them.
    pub names: Vec<String>,
    /// A field that the code cannot read a record without.
    pub is_required: bool,
    /// The code writes it, and does not only read it as it does an alias or an earlier version.
    pub is_written: bool,
    /// A field that the code reads, but writes under none of its names. This is not stored.
    pub is_only_read: bool,
    pub may_be_skipped: bool,
    /// This code or an earlier one may have left it out of a record.
    pub may_be_missing: bool,
    /// What it then reads as. It is empty if there is none, and SDK 0.4 did not say.
    pub default: Vec<u8>,
    /// This is not stored.
    pub filler: Option<Filler>,
    /// Only earlier code had it. Records may have it still.
    pub is_retired: bool,
}

impl Place {
    #[inline(never)]
    pub fn new(parent: &str, name: &str, role: Role) -> Self {
        let (open, close) = match role {
            Role::Class => ("", ""),
            Role::Item => ("[", "]"),
            _ => (".", ""),
        };
        let path = [parent, open, name, close].concat();
        Self { path, parent_bytes: parent.len(), role, is_written: true, ..Self::default() }
    }

    pub fn parent(&self) -> &str {
        &self.path[..self.parent_bytes]
    }

    /// Whether it is an enum whose variants are tried in turn.
    pub fn is_untagged(&self) -> bool {
        self.kind == "an untagged enum"
            || self.meaning.as_ref().is_some_and(|it| it.contains("partly untagged"))
    }

    /// Whether serde copies what is in it before reading that.
    fn copies(&self) -> bool {
        let has_tag_inside = self.kind.starts_with("an enum tagged by") && !self.kind.contains("` beside `");
        self.is_copied || has_tag_inside || self.is_untagged()
    }

    /// Whether it is a set, or a `BTreeMap`'s key, that has `inner` in it.
    pub fn is_key_of_entries(&self, inner: &str) -> bool {
        is_within(inner, &self.path) && (self.name() == "[key]" || self.means(SET))
    }

    /// Whether it is flattened, and is or may be a map.
    pub fn takes_any_name(&self) -> bool {
        self.means(FLATTENED) && !self.kind.contains("enum") && !self.kind.starts_with("a struct")
    }

    pub fn is_unlisted_by_sdk_4(&self) -> bool {
        self.kind == UNREAD || self.path.contains(MADE)
    }

    fn means(&self, meaning: &str) -> bool {
        self.meaning.as_ref().is_some_and(|all| all.split(", ").any(|it| it == meaning))
    }

    pub fn name(&self) -> &str {
        let rest = &self.path[self.parent_bytes..];
        rest.strip_prefix('.').unwrap_or(rest)
    }
}

/// Each part of the place at `at`, with all that is in it. A schema lists a place's parts in order, just before it.
pub(super) fn parts_of(places: &[Place], at: usize) -> Vec<&[Place]> {
    let path = &places[at].path;
    let start =
        places[..at].iter().rposition(|place| !is_within(&place.path, path)).map_or(0, |before| before + 1);
    places[start..at].split_inclusive(|place| place.parent() == path).collect()
}

/// Stored as their places here.
const ROLES: [Role; 6] = [Role::Class, Role::Map, Role::Version, Role::Field, Role::Variant, Role::Item];
const END_OF_PLACE: u8 = 0x1e;
const END_OF_TEXT: u8 = 0x1f;

/// Each place is its parent, the rest of its path, its kind, some digits with any `=` and meaning, and its names. From the
/// eighth on, the digits are its default, as a letter for each half of a byte.
pub(super) fn write(places: &[Place]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for place in places {
        let Place { options, is_required, is_written, may_be_skipped, is_retired, .. } = *place;
        let [a, b, c, d, e] =
            [is_required, is_written, may_be_skipped, is_retired, place.may_be_missing].map(u8::from);
        let mut digits = [place.role as u8, options, a, b, c, d, e].map(|number| b'0' + number).to_vec();
        digits.extend(place.default.iter().flat_map(|byte| [b'a' + (byte >> 4), b'a' + (byte & 15)]));
        if let Some(meaning) = &place.meaning {
            digits.push(b'=');
            digits.extend_from_slice(meaning.as_bytes());
        }
        let (parent, rest) = place.path.as_bytes().split_at(place.parent_bytes);
        let names = place.names.iter().map(String::as_bytes);
        for text in [parent, rest, place.kind.as_bytes(), &digits].into_iter().chain(names) {
            bytes.extend_from_slice(text);
            bytes.push(END_OF_TEXT);
        }
        bytes.pop();
        bytes.push(END_OF_PLACE);
    }
    bytes
}

pub(super) fn read(bytes: &[u8]) -> Vec<Place> {
    let read_place = |line: &[u8]| {
        let mut texts = line.split(|byte| *byte == END_OF_TEXT).filter_map(vatkeep_guest::text);
        let (parent, rest, kind) = (texts.next()?, texts.next()?, texts.next()?);
        let mut sides = texts.next()?.splitn(2, '=');
        let (digits, later) = sides.next()?.as_bytes().split_first_chunk()?;
        let [role, options, a, b, c, d] = digits.map(|digit| digit - b'0');
        let default = later.get(1..).unwrap_or_default().as_chunks().0;
        Some(Place {
            path: [parent, rest].concat(),
            parent_bytes: parent.len(),
            role: *ROLES.get(usize::from(role))?,
            kind: kind.to_owned(),
            meaning: sides.next().map(str::to_owned),
            options,
            names: texts.map(str::to_owned).collect(),
            is_required: a == 1,
            is_written: b == 1,
            may_be_skipped: c == 1,
            is_retired: d == 1,
            may_be_missing: later.first().map_or(a == 0, |e| *e == b'1'),
            default: default.iter().map(|[high, low]| (high - b'a') << 4 | (low - b'a')).collect(),
            ..Place::default()
        })
    };
    bytes.split(|byte| *byte == END_OF_PLACE).filter_map(read_place).collect()
}

#[derive(Default)]
struct Lister {
    places: Vec<Place>,
    /// The records that the present place is inside, and their paths.
    within: Vec<(&'static str, String)>,
}

pub(super) fn of_classes(classes: &[Class]) -> Vec<Place> {
    let mut lister = Lister::default();
    for class in classes {
        let place = Place { is_stated: class.is_stated, ..Place::new("", class.name, Role::Class) };
        lister.add_versions(&place.path, class.shape);
        let maps = [class.name, ".maps"].concat();
        for &MapField { name, is_stated, of, .. } in class.maps.iter().copied().flatten() {
            let mut map = Place { is_stated, ..Place::new(&maps, name, Role::Map) };
            match of() {
                Shape::Map(key, value) => {
                    (map.kind, map.meaning) = key_kind(key);
                    lister.add_versions(&map.path, value);
                }
                _ => (map.kind, map.meaning) = key_kind(of),
            }
            lister.places.push(map);
        }
        lister.places.push(Place { path: maps, parent_bytes: place.path.len(), ..Place::default() });
        lister.places.push(place);
    }
    lister.places
}

/// A key's whole shape and meaning, each as one text, since no part of it may change.
fn key_kind(key: Type) -> (String, Option<String>) {
    let mut lister = Lister::default();
    lister.add(Place::default(), key);
    let parts = lister.places.iter().filter(|place| !place.kind.starts_with(TUPLE));
    let (mut kinds, mut meanings) = (Vec::new(), Vec::new());
    for place in parts {
        // The kind is as SDK 0.4 saved it.
        if place.is_unlisted_by_sdk_4() { &mut meanings } else { &mut kinds }.push(place.kind.as_str());
        meanings.push(place.meaning.as_deref().unwrap_or_default());
    }
    (kinds.join(", "), Some(meanings.join(", ").trim_end_matches([',', ' ']).to_owned()))
}

/// `a::b::C<d::E>` as `C<E>`, so that a type may move.
fn without_modules(type_name: &str) -> String {
    let (mut short, mut name_at) = (String::new(), 0);
    for letter in type_name.chars() {
        match letter {
            ':' => short.truncate(name_at),
            '<' | '>' | '(' | ')' | '[' | ']' | ',' | ' ' | '&' => {
                short.push(letter);
                name_at = short.len();
            }
            _ => short.push(letter),
        }
    }
    short
}

impl Lister {
    /// Only what is stored directly has a version.
    fn add_versions(&mut self, parent: &str, newest: Type) {
        let (mut next, mut is_written) = (Some(newest), true);
        while let Some(of) = next {
            let (version, from) = match of() {
                Shape::Record { version, from, .. } => (version, from),
                _ => (1, None),
            };
            self.add(Place { is_written, ..Place::new(parent, &format!("v{version}"), Role::Version) }, of);
            (next, is_written) = (from, false);
        }
    }

    fn add(&mut self, mut place: Place, of: Type) {
        let (depth, mut shape, mut meanings) =
            (self.within.len(), of(), Vec::from_iter(place.meaning.take()));
        let (mut is_in_newtype, mut has_version) = (false, place.role == Role::Version);
        let (kind, parts) = loop {
            // Only the outermost record of what is stored directly is migrated.
            let is_migrated = std::mem::take(&mut has_version);
            shape = match shape {
                Shape::Option(inner) => {
                    place.options += 1;
                    place.is_required &= is_in_newtype;
                    inner()
                }
                Shape::Newtype(inner) => {
                    is_in_newtype = true;
                    inner()
                }
                Shape::Default(filler, inner) => {
                    // Nothing says which of a tuple's items may be left out.
                    place.may_be_missing |= place.role == Role::Item;
                    place.filler = Some(filler);
                    inner()
                }
                Shape::Meaning(meaning, inner) => {
                    meanings.push(meaning.to_owned());
                    *inner
                }
                Shape::Record { type_name, shape, version, under_cfg, .. } => {
                    if let Some((_, path)) = self.within.iter().find(|(name, _)| *name == type_name) {
                        break (format!("the same as {path}"), Vec::new());
                    }
                    if version > 1 && !is_migrated {
                        meanings.push(format!("version {version}"));
                    }
                    self.within.push((type_name, place.path.clone()));
                    place.under_cfg = under_cfg;
                    shape()
                }
                Shape::Of(TUPLE, parts) => break (format!("{TUPLE} of {}", parts.len()), parts),
                Shape::Of(kind, parts) => break (kind.to_owned(), parts),
                Shape::Opaque(name, bytes, inside) => {
                    place.inside = Some(inside);
                    let name = without_modules(name);
                    break (format!("{name} ({bytes} bytes, {NO_RECORD}"), Vec::new());
                }
                Shape::Map(..) => break ("Map".to_owned(), Vec::new()),
            };
        };
        (place.kind, place.meaning) = (kind, Some(meanings.join(", ")));
        if place.role == Role::Field && !place.is_required {
            place.filler.get_or_insert(defaults::NONE);
        }
        place.default = place.filler.map(|filler| filler(&[])).unwrap_or_default();
        let is_copied = place.copies();
        self.add_parts(&mut place, &parts, is_copied);
        self.places.push(place);
        self.within.truncate(depth);
    }

    fn add_parts(&mut self, whole: &mut Place, parts: &[Part], is_copied: bool) {
        for (nth, part) in parts.iter().enumerate() {
            let mut versions = String::new();
            if let Usage::Flattened = part.usage
                && let Some(fields) = fields_of(part.of, &mut versions)
            {
                let meaning = [whole.meaning.take().unwrap_or_default(), versions].concat();
                whole.meaning = Some(meaning.trim_start_matches(", ").to_owned());
                self.add_parts(whole, &fields, true);
                continue;
            }
            let names = || part.names.iter().map(|name| (*name).to_owned()).collect();
            for name in part.names {
                let new = |name, role| Place {
                    is_written: whole.is_written && (role == Role::Item || name == part.written_as),
                    is_copied: is_copied || matches!(part.usage, Usage::Flattened),
                    is_stated: part.is_stated,
                    is_only_read: role == Role::Field && !part.names.contains(&part.written_as),
                    ..Place::new(&whole.path, name, role)
                };
                let number = nth.to_string();
                let place = match part.usage {
                    Usage::Field { has_default, may_be_skipped } => Place {
                        names: names(),
                        may_be_missing: may_be_skipped || !part.names.contains(&part.written_as),
                        is_required: !has_default,
                        may_be_skipped,
                        ..new(name, Role::Field)
                    },
                    // One that is no plain struct is checked as if it were a field.
                    Usage::Flattened => Place {
                        is_required: true,
                        meaning: Some(FLATTENED.to_owned()),
                        ..new(name, Role::Field)
                    },
                    Usage::Variant => Place { names: names(), ..new(name, Role::Variant) },
                    Usage::Item => {
                        new(if whole.kind.starts_with(TUPLE) { &number } else { name }, Role::Item)
                    }
                };
                self.add(place, part.of);
            }
        }
    }
}

/// The fields of a flattened struct. It is never migrated, so this notes any later version that it has.
fn fields_of(of: Type, versions: &mut String) -> Option<Vec<Part>> {
    match of() {
        Shape::Record { shape, version, .. } => {
            if version > 1 {
                *versions += &format!(", version {version} of a flattened record");
            }
            fields_of(shape, versions)
        }
        Shape::Newtype(shape) => fields_of(shape, versions),
        Shape::Of("a struct", fields) => Some(fields),
        _ => None,
    }
}
