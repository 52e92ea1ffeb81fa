//! A JSON value with its long lists and maps cut down to the way to one number, so that reading it again is quick.

use std::collections::{BTreeSet, HashMap};

use serde_json::value::RawValue;

/// No standard tuple or array is longer, so the items of a longer list have one type.
const SHORT_PARTS: usize = 32;

pub(super) fn address(text: &str) -> usize {
    text.as_ptr().addr()
}

struct Tree<'a> {
    text: &'a str,
    /// In the order of the text, each with its key if this is a map.
    parts: Vec<(Option<String>, Tree<'a>)>,
    places: HashMap<String, usize>,
    /// The most parts that this or anything within it has.
    longest: usize,
}

impl<'a> Tree<'a> {
    fn of(text: &'a str, depth: u8) -> Self {
        let mut parts: Vec<(Option<String>, &RawValue)> = Vec::new();
        // What is deeper stays whole.
        if depth < 64 && text.starts_with('[') {
            let items: Vec<_> = serde_json::from_str(text).unwrap_or_default();
            parts.extend(items.into_iter().map(|item| (None, item)));
        } else if depth < 64 && text.starts_with('{') {
            let entries: HashMap<_, _> = serde_json::from_str(text).unwrap_or_default();
            parts.extend(entries.into_iter().map(|(key, value)| (Some(key), value)));
            parts.sort_by_key(|(_, value)| address(value.get()));
        }
        let parts = Vec::from_iter(parts.into_iter().map(|(key, it)| (key, Self::of(it.get(), depth + 1))));
        let places = parts.iter().enumerate().filter_map(|(place, (key, _))| Some((key.clone()?, place)));
        let longest = parts.iter().map(|(_, part)| part.longest).fold(parts.len(), usize::max);
        Self { text, places: places.collect(), longest, parts }
    }

    fn offset_of(&self, at: usize) -> Option<usize> {
        at.checked_sub(address(self.text)).filter(|&offset| offset < self.text.len())
    }
}

/// No type takes this key, once the reader has made a unit of it.
pub(super) const TRIPWIRE: &str = "\0a tripwire";

/// What an excerpt adds beside the entry of a map that has the number.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Extra {
    /// The same entry, before it.
    Repeat,
    TripwireBefore,
    TripwireAfter,
}

/// The address of an entry's value, and what goes beside it.
pub(super) type Probe = Option<(usize, Extra)>;

pub(super) struct Excerpts<'a> {
    whole: Tree<'a>,
    most_parts: usize,
    kept_keys: BTreeSet<&'static str>,
}

#[derive(Default)]
pub(super) struct Excerpt {
    pub text: String,
    /// Where the number is in `text`.
    pub offset: usize,
}

impl<'a> Excerpts<'a> {
    pub fn of(json: &'a str) -> Self {
        Self { whole: Tree::of(json, 0), most_parts: SHORT_PARTS, kept_keys: BTreeSet::new() }
    }

    /// Returns false if nothing was being cut.
    pub fn widen(&mut self) -> bool {
        let was_cut = self.whole.longest > self.most_parts;
        self.most_parts = self.most_parts.saturating_mul(4);
        was_cut
    }

    /// Returns false if the key was not being cut.
    pub fn keep(&mut self, key: &'static str) -> bool {
        self.whole.longest > self.most_parts && self.kept_keys.insert(key)
    }

    /// The values of maps' entries that have the number at `at`, below the value at `root`.
    pub fn entries_between(&self, root: usize, at: usize) -> Vec<usize> {
        let (mut tree, mut entries) = (&self.whole, Vec::new());
        loop {
            let passed = tree.parts.partition_point(|(_, part)| address(part.text) <= at);
            let Some((key, part)) = tree.parts[..passed].last() else { return entries };
            if key.is_some() && address(part.text) > root {
                entries.push(address(part.text));
            }
            tree = part;
        }
    }

    /// `at` is the number's address in the whole.
    pub fn around(&self, at: usize, probe: Probe) -> Excerpt {
        let mut excerpt = Excerpt::default();
        self.write(&self.whole, at, probe, &mut excerpt);
        excerpt
    }

    fn write(&self, tree: &Tree<'_>, at: usize, probe: Probe, to: &mut Excerpt) {
        let holds_probe = probe.and_then(|(entry, _)| tree.offset_of(entry)).is_some_and(|offset| offset > 0);
        if tree.parts.is_empty() || (tree.longest <= self.most_parts && !holds_probe) {
            to.offset = tree.offset_of(at).map_or(to.offset, |offset| to.text.len() + offset);
            return to.text.push_str(tree.text);
        }
        let places: BTreeSet<_> = if tree.parts.len() <= self.most_parts {
            (0..tree.parts.len()).collect()
        } else {
            let nearest = tree.parts.partition_point(|(_, part)| address(part.text) <= at).saturating_sub(1);
            self.kept_keys.iter().filter_map(|key| tree.places.get(*key).copied()).chain([nearest]).collect()
        };
        let mut before = &tree.text[..1];
        for (key, part) in places.into_iter().map(|place| &tree.parts[place]) {
            to.text += std::mem::replace(&mut before, ",");
            let extra = probe.and_then(|(entry, extra)| (entry == address(part.text)).then_some(extra));
            let label = |key: &str| format!("{}:", serde_json::Value::from(key));
            if extra == Some(Extra::TripwireBefore) {
                to.text += &format!("{}null,", label(TRIPWIRE));
            }
            if extra == Some(Extra::Repeat) {
                to.text.extend(key.as_deref().map(label));
                self.write(part, at, None, to);
                to.text.push(',');
            }
            to.text.extend(key.as_deref().map(label));
            self.write(part, at, probe, to);
            if extra == Some(Extra::TripwireAfter) {
                to.text += &format!(",{}null", label(TRIPWIRE));
            }
        }
        to.text += &tree.text[tree.text.len() - 1..];
    }
}
