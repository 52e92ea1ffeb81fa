//! Carries fields that old code does not know over its change to a record, at any depth.
//!
//! It is a three-way merge of the whole record, the part that the code knew, and what the code made of that. An
//! unknown field stays with its struct's place: a field, a map key, or a list item that can be told for certain.
//! The merge never guesses. What it cannot place, it reports in [`Moves`].

use std::collections::{BTreeMap, VecDeque};

use super::*;
use crate::trail::Trail;

/// What a call has done on old code, as hashes of field names. Deleting a struct that has new fields is in order,
/// and so is writing any struct. But a call that does both, to fields of one name, may have moved the struct and left
/// its new fields behind. Nothing else links the two: they may be cranks apart, in either order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Moves {
    /// The known fields of each struct that was removed with unknown ones.
    removed: Vec<u32>,
    written: Vec<u32>,
}

impl Moves {
    pub const NONE: Self = Self { removed: Vec::new(), written: Vec::new() };

    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.written.is_empty()
    }

    fn note(&mut self, name: &[u8], removed: bool) {
        let (ours, others) =
            if removed { (&mut self.removed, &self.written) } else { (&mut self.written, &self.removed) };
        let mut trail = Trail::EMPTY;
        let hash = trail.bytes(name).digest();
        if others.binary_search(&hash).is_ok() {
            let name: Box<str> = decode(Value { body: name, refs: &[] }).unwrap_or_default();
            panic!(
                "this old code removes a record that has new fields and also writes a `{name}`, so it may have \
                 moved the record without them; cancel the call"
            );
        }
        if let Err(place) = ours.binary_search(&hash) {
            ours.insert(place, hash);
        }
    }

    fn note_key(&mut self, key: &Tree<'_>, removed: bool) {
        if let Tree::Atom(name @ [TEXT..LIST, ..]) = key {
            self.note(name, removed);
        }
    }

    /// `tree` is written where nothing was.
    fn note_written(&mut self, tree: &Tree<'_>) {
        if let Tree::Map(entries) = tree {
            entries.iter().step_by(2).for_each(|key| self.note_key(key, false));
            if entries.is_empty() {
                self.note(&[], false);
            }
        }
        tree.children().iter().for_each(|child| self.note_written(child));
    }

    /// Finds the unknown fields of `whole` that were not kept.
    fn note_removed(&mut self, whole: &Tree<'_>) {
        let is_lost =
            |tree: &Tree<'_>| matches!(tree, Tree::Unknown(_, kept) if !kept.get() && tree.has_new_data());
        if whole.children().iter().any(is_lost) {
            let mut known =
                whole.children().chunks_exact(2).filter(|entry| !entry[1].is_unknown()).peekable();
            if known.peek().is_none() {
                self.note(&[], true);
            }
            known.for_each(|entry| self.note_key(&entry[0], true));
        }
        whole.children().iter().for_each(|child| self.note_removed(child));
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Tree<'a> {
    Atom(&'a [u8]),
    Reference(Handle),
    List(Vec<Self>),
    /// Keys and values, alternately.
    Map(Vec<Self>),
    /// And whether the merge has kept it.
    Unknown(Box<Self>, Cell<bool>),
}

impl<'a> Tree<'a> {
    /// Each value that the decoder `skipped` is marked as unknown.
    fn of(value: Value<'a>, mut skipped: &[usize]) -> Self {
        parse(&mut Decoder::new(value.body), value.refs, &mut skipped)
            .unwrap_or_else(|error| panic!("a record is damaged: {error}"))
    }

    fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown(..))
    }

    fn children(&self) -> &[Self] {
        if let Self::List(items) | Self::Map(items) = self { items } else { &[] }
    }

    fn has_unknown(&self) -> bool {
        self.is_unknown() || self.children().iter().any(Self::has_unknown)
    }

    /// An absent field reads as `None`, so a `null` is no loss.
    fn has_new_data(&self) -> bool {
        match self {
            Self::Unknown(value, _) => **value != Self::Atom(&[NULL]),
            _ => self.children().iter().any(Self::has_new_data),
        }
    }

    fn unmark(&mut self) {
        if let Self::Unknown(inner, _) = self {
            *self = std::mem::replace(inner, Self::Atom(&[]));
        }
    }

    /// Unmarks what the code did know: serde copies all of a flattened or tagged type before it picks from it.
    /// Returns whether the two line up, as a set whose order depends on a new field does not.
    fn align(&mut self, known: &Self) -> bool {
        self.unmark();
        let mut aligned = true;
        match (self, known) {
            (Self::Map(entries), Self::Map(known)) => {
                let mut known = Finder::new(known);
                for [key, value] in entries.as_chunks_mut().0 {
                    key.unmark();
                    aligned &= !key.has_unknown();
                    aligned &= known.find(key).is_none_or(|known| value.align(known));
                }
            }
            (Self::List(items), Self::List(known)) if items.len() == known.len() => {
                items.iter_mut().zip(known).for_each(|(item, known)| aligned &= item.align(known));
            }
            (whole, known) => aligned = *whole == *known,
        }
        aligned
    }
}

fn parse<'a>(decoder: &mut Decoder<'a>, refs: &[Handle], skipped: &mut &[usize]) -> Result<Tree<'a>, Error> {
    let start = decoder.rest();
    let passed = skipped.iter().take_while(|&&rest| rest >= start.len()).count();
    if skipped.split_off(..passed).and_then(<[_]>::last) == Some(&start.len()) {
        return Ok(Tree::Unknown(Box::new(parse(decoder, refs, skipped)?), Cell::new(false)));
    }
    let major = decoder.major();
    if start.starts_with(REF_PREFIX)
        && let Ok(place) = Decoder::new(start).reference()
        && let Some(&handle) = refs.get(place as usize)
    {
        decoder.reference()?;
        return Ok(Tree::Reference(handle));
    }
    if major != LIST && major != MAP {
        decoder.skip()?;
        return Ok(Tree::Atom(&start[..start.len() - decoder.rest().len()]));
    }
    let (mut left, mut items) = (decoder.open(major, "")?, Vec::new());
    while decoder.has_next(&mut left) {
        items.push(parse(decoder, refs, skipped)?);
        if major == MAP {
            items.push(parse(decoder, refs, skipped)?);
        }
    }
    decoder.close(left)?;
    Ok(if major == MAP { Tree::Map(items) } else { Tree::List(items) })
}

/// Finds a map's values. Keys are mostly asked for in their order, so each search starts where the last ended.
struct Finder<'t, 'a> {
    entries: &'t [[Tree<'a>; 2]],
    next: usize,
}

impl<'t, 'a> Finder<'t, 'a> {
    fn new(entries: &'t [Tree<'a>]) -> Self {
        Self { entries: entries.as_chunks().0, next: 0 }
    }

    fn find(&mut self, key: &Tree<'a>) -> Option<&'t Tree<'a>> {
        let Self { entries, next } = *self;
        let place = (next..entries.len()).chain(0..next).find(|&place| entries[place][0] == *key)?;
        self.next = place + 1;
        Some(&entries[place][1])
    }
}

/// For each item of `changed`, its place in `known`. An item that is unchanged is found wherever it has moved. One
/// that has changed is found only if it is the one change to the list. Traps if an item could be either of two that
/// differ in `whole`.
#[expect(clippy::mutable_key_type, reason = "only `whole` has unknown parts")]
fn sources<'a>(whole: &[Tree<'a>], known: &[Tree<'a>], changed: &[Tree<'a>]) -> Vec<Option<usize>> {
    let mut alike = BTreeMap::<&Tree<'a>, VecDeque<usize>>::new();
    known.iter().enumerate().for_each(|(place, item)| alike.entry(item).or_default().push_back(place));
    let mut differing = known.iter().zip(changed).filter(|(old, new)| old != new);
    if known.len() == changed.len()
        && let (Some((old, _)), None) = (differing.next(), differing.next())
        && alike[old].len() == 1
    {
        return (0..known.len()).map(Some).collect();
    }
    // The first place of each kind of item that `changed` has.
    let mut firsts = BTreeMap::<&Tree<'a>, usize>::new();
    let find = |item| {
        let places = alike.get_mut(item)?;
        let first = &whole[*firsts.entry(item).or_insert_with(|| {
            let first = &whole[places[0]];
            let is_same =
                |other: &Tree<'a>| other == first || !(other.has_new_data() || first.has_new_data());
            assert!(places.iter().all(|&other| is_same(&whole[other])), "{CANNOT_PLACE}");
            places[0]
        })];
        // If there are more than before, any of them may be the new one.
        assert!(!places.is_empty() || !first.has_new_data(), "{CANNOT_PLACE}");
        places.pop_front()
    };
    changed.iter().map(find).collect()
}

const CANNOT_PLACE: &str = "this old code cannot tell where a record's new fields belong; cancel the call";

struct Writer<'m> {
    encoder: Encoder<'static>,
    moves: &'m mut Moves,
}

impl Writer<'_> {
    fn copy(&mut self, tree: &Tree<'_>) {
        match tree {
            Tree::Unknown(inner, kept) => {
                kept.set(true);
                self.copy(inner);
            }
            Tree::Atom(bytes) => self.encoder.raw(bytes),
            Tree::Reference(handle) => {
                self.encoder.raw(REF_PREFIX);
                self.encoder.place(*handle);
            }
            Tree::List(items) | Tree::Map(items) => {
                let (major, per_item) = if matches!(tree, Tree::Map(_)) { (MAP, 2) } else { (LIST, 1) };
                self.encoder.head(major, items.len() as u64 / per_item);
                items.iter().for_each(|item| self.copy(item));
            }
        }
    }

    fn add(&mut self, tree: &Tree<'_>) {
        self.moves.note_written(tree);
        self.copy(tree);
    }

    fn merge<'a>(&mut self, whole: &Tree<'a>, known: &Tree<'a>, changed: &Tree<'a>) {
        match (whole, known, changed) {
            _ if known == changed => self.copy(whole),
            (Tree::Map(whole), Tree::Map(known), Tree::Map(changed)) => {
                self.merge_maps(whole, known, changed)
            }
            (Tree::List(whole), Tree::List(known), Tree::List(changed))
                if whole.iter().any(Tree::has_unknown) =>
            {
                self.encoder.head(LIST, changed.len() as u64);
                for (item, source) in changed.iter().zip(sources(whole, known, changed)) {
                    match source {
                        Some(source) => self.merge(&whole[source], &known[source], item),
                        None => self.add(item),
                    }
                }
            }
            _ => self.add(changed),
        }
    }

    fn merge_maps<'a>(&mut self, whole: &[Tree<'a>], known: &[Tree<'a>], changed: &[Tree<'a>]) {
        let unknown: Vec<_> = whole
            .chunks(2)
            .filter(|entry| entry[1].is_unknown() && Finder::new(changed).find(&entry[0]).is_none())
            .collect();
        self.encoder.head(MAP, (changed.len() / 2 + unknown.len()) as u64);
        let (mut whole, mut known) = (Finder::new(whole), Finder::new(known));
        for [key, value] in changed.as_chunks().0 {
            self.copy(key);
            let before = known.find(key);
            if before != Some(value) {
                self.moves.note_key(key, false);
            }
            match (whole.find(key), before) {
                (Some(whole), Some(known)) => self.merge(whole, known, value),
                (None, Some(known)) if known == value => self.copy(value),
                _ => self.add(value),
            }
        }
        unknown.into_iter().flatten().for_each(|tree| self.copy(tree));
    }
}

/// A stored record, as old code has read it.
pub(crate) struct Original {
    pub whole: ValueBuf,
    /// Where the decoder passed over a value.
    pub skipped: Vec<usize>,
    /// What the code read, written out again.
    pub known: ValueBuf,
}

impl Original {
    /// `changed`, with the fields that the code did not know.
    pub fn merge(&self, changed: Value<'_>, moves: &mut Moves) -> ValueBuf {
        if changed == self.known.as_value() {
            return self.whole.clone();
        }
        let mut whole = Tree::of(self.whole.as_value(), &self.skipped);
        let [known, changed] = [self.known.as_value(), changed].map(|value| Tree::of(value, &[]));
        assert!(whole.align(&known) || known == changed || !whole.has_unknown(), "{CANNOT_PLACE}");
        let mut writer = Writer { encoder: Encoder::new(Form::Plain), moves };
        writer.merge(if whole.has_unknown() { &whole } else { &known }, &known, &changed);
        writer.moves.note_removed(&whole);
        writer.encoder.into_value()
    }

    pub fn remove(&self, moves: &mut Moves) {
        let mut whole = Tree::of(self.whole.as_value(), &self.skipped);
        whole.align(&Tree::of(self.known.as_value(), &[]));
        moves.note_removed(&whole);
    }
}

/// Old code stores a record where there was none.
pub(crate) fn add(record: Value<'_>, moves: &mut Moves) {
    moves.note_written(&Tree::of(record, &[]));
}
