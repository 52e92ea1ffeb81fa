//! Carries fields that old code does not know over its change to a record, at any depth.
//!
//! It is a three-way merge of the whole record, the part that the code knew, and what the code made of that. A
//! field that the decoder passed over stays for as long as the struct around it does.

use super::*;

#[derive(PartialEq)]
enum Tree<'a> {
    Atom(&'a [u8]),
    Reference(Handle),
    List(Vec<Self>),
    /// Keys and values, alternately.
    Map(Vec<Self>),
    Unknown(Box<Self>),
}

fn parse<'a>(decoder: &mut Decoder<'a>, refs: &[Handle], skipped: &mut &[usize]) -> Result<Tree<'a>, Error> {
    let start = decoder.rest();
    if skipped.first() == Some(&start.len()) {
        *skipped = &skipped[1..];
        return Ok(Tree::Unknown(Box::new(parse(decoder, refs, skipped)?)));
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

fn lookup<'t, 'a>(entries: &'t [Tree<'a>], key: &Tree<'a>) -> Option<&'t Tree<'a>> {
    entries.chunks(2).find(|entry| entry[0] == *key).map(|entry| &entry[1])
}

struct Writer {
    encoder: Encoder,
    refs: Vec<Handle>,
}

impl Writer {
    fn copy(&mut self, tree: &Tree<'_>) {
        match tree {
            Tree::Unknown(inner) => self.copy(inner),
            Tree::Atom(bytes) => self.encoder.raw(bytes),
            Tree::Reference(handle) => {
                self.encoder.raw(REF_PREFIX);
                self.encoder.head(UNSIGNED, self.refs.len() as u64);
                self.refs.push(*handle);
            }
            Tree::List(items) | Tree::Map(items) => {
                let (major, per_item) = if matches!(tree, Tree::Map(_)) { (MAP, 2) } else { (LIST, 1) };
                self.encoder.head(major, items.len() as u64 / per_item);
                items.iter().for_each(|item| self.copy(item));
            }
        }
    }

    fn merge<'a>(&mut self, whole: &Tree<'a>, known: &Tree<'a>, changed: &Tree<'a>) {
        match (whole, known, changed) {
            _ if known == changed => self.copy(whole),
            _ if known == whole => self.copy(changed),
            (Tree::Map(whole), Tree::Map(known), Tree::Map(changed)) => {
                self.merge_maps(whole, known, changed)
            }
            (Tree::List(whole), Tree::List(known), Tree::List(changed)) if whole.len() == known.len() => {
                self.merge_lists(whole, known, changed);
            }
            _ => self.copy(changed),
        }
    }

    fn merge_maps<'a>(&mut self, whole: &[Tree<'a>], known: &[Tree<'a>], changed: &[Tree<'a>]) {
        let unknown: Vec<_> = whole
            .chunks(2)
            .filter(|entry| matches!(entry[1], Tree::Unknown(_)) && lookup(changed, &entry[0]).is_none())
            .collect();
        self.encoder.head(MAP, (changed.len() / 2 + unknown.len()) as u64);
        for entry in changed.chunks(2) {
            self.copy(&entry[0]);
            match (lookup(whole, &entry[0]), lookup(known, &entry[0])) {
                (Some(whole), Some(known)) => self.merge(whole, known, &entry[1]),
                _ => self.copy(&entry[1]),
            }
        }
        unknown.into_iter().flatten().for_each(|tree| self.copy(tree));
    }

    /// An item that is unchanged keeps its unknown fields wherever it has moved. One that has changed keeps those
    /// of the item that was in its place, if that has not moved elsewhere and the list is no shorter.
    fn merge_lists<'a>(&mut self, whole: &[Tree<'a>], known: &[Tree<'a>], changed: &[Tree<'a>]) {
        let mut taken = vec![false; known.len()];
        let mut sources = vec![None; changed.len()];
        let mut next = 0;
        for (item, source) in changed.iter().zip(&mut sources) {
            *source =
                (next..known.len()).chain(0..next).find(|&place| !taken[place] && known[place] == *item);
            if let Some(place) = *source {
                (taken[place], next) = (true, place + 1);
            }
        }
        self.encoder.head(LIST, changed.len() as u64);
        for (place, (item, source)) in changed.iter().zip(sources).enumerate() {
            let in_place = changed.len() >= known.len() && taken.get(place) == Some(&false);
            match source.or(in_place.then_some(place)) {
                Some(source) => self.merge(&whole[source], &known[source], item),
                None => self.copy(item),
            }
        }
    }
}

/// `changed`, with the fields of `whole` that the decoder `skipped`.
pub(crate) fn merge(whole: Value<'_>, skipped: &[usize], known: Value<'_>, changed: Value<'_>) -> ValueBuf {
    let [whole, known, changed] =
        [(whole, skipped), (known, &[]), (changed, &[])].map(|(value, mut skipped)| {
            parse(&mut Decoder::new(value.body), value.refs, &mut skipped)
                .unwrap_or_else(|error| panic!("a record is damaged: {error}"))
        });
    let mut writer = Writer { encoder: Encoder::new(), refs: Vec::new() };
    writer.merge(&whole, &known, &changed);
    ValueBuf { body: writer.encoder.into_body(), refs: writer.refs }
}
