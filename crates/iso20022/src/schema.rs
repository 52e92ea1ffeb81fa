//! Checking a message by ISO's own schemas, which the operator supplies.
//!
//! They are generated, and use little of XML Schema: named types, each a sequence, a choice or a restriction. A schema
//! that uses more is refused whole, so nothing passes unchecked.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use foldhash::HashMap;
use regex_lite::Regex;
use smol_str::SmolStr;

use crate::{
    message::{Kind, Message},
    refusal::{Refusal, Result},
    values::{self, Decimal},
    xml::{self, Element, ISO, SPACE},
};

pub struct Schemas(Vec<(Kind, Schema)>);

/// Its first type is that of `Document`.
pub(crate) struct Schema(Vec<Type>);

enum Type {
    Sequence(Vec<Particle>),
    Choice(Vec<Particle>),
    /// Text of the first type, with an attribute of the second.
    Attributed(usize, SmolStr, usize),
    Text(Restriction),
}

struct Particle {
    /// With none, it is any element.
    element: Option<(SmolStr, usize)>,
    least: usize,
    most: usize,
}

#[derive(Default)]
struct Restriction {
    name: SmolStr,
    is_of_base: Option<fn(&str) -> bool>,
    length: (usize, Option<usize>),
    /// In all, and after the point.
    digits: (Option<usize>, Option<usize>),
    is_unsigned: bool,
    is_binary: bool,
    pattern: Option<Regex>,
    choices: Vec<String>,
}

fn parts(element: &Element) -> impl Iterator<Item = &Element> {
    element.children.iter().filter(|it| it.name != "annotation")
}

fn only_part(element: &Element) -> anyhow::Result<&Element> {
    match Vec::from_iter(parts(element))[..] {
        [part] => Ok(part),
        _ => bail!("a `{}` must have one part", element.name),
    }
}

fn attribute<'a>(element: &'a Element, name: &str) -> anyhow::Result<&'a str> {
    element.attribute(name).with_context(|| format!("a `{}` has no `{name}`", element.name))
}

fn unprefixed(name: &str) -> &str {
    name.rsplit(':').next().unwrap_or(name)
}

/// The bytes that it stands for.
fn base64_length(text: &str) -> Option<usize> {
    let text = text.replace(SPACE, "");
    let digits = text.trim_end_matches('=');
    let is_sound = digits.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'+' || it == b'/');
    let is_ended = match text.len() - digits.len() {
        0 => true,
        1 => digits.ends_with(|it| "AEIMQUYcgkosw048".contains(it)),
        2 => digits.ends_with(['A', 'Q', 'g', 'w']),
        _ => false,
    };
    (is_sound && is_ended && text.len().is_multiple_of(4)).then_some(digits.len() * 3 / 4)
}

impl Restriction {
    fn read(name: &str, restriction: &Element) -> anyhow::Result<Self> {
        let base = unprefixed(attribute(restriction, "base")?);
        let is_of_base: Option<fn(&str) -> bool> = match base {
            "string" => None,
            "decimal" => Some(|it| Decimal::parse(it).is_some()),
            "boolean" => Some(|it| ["true", "false", "1", "0"].contains(&it)),
            "date" => Some(|it| values::date(it).is_some()),
            "dateTime" => Some(|it| values::date_time(it).is_some()),
            "time" => Some(values::is_time),
            "base64Binary" => Some(|it| base64_length(it).is_some()),
            other => bail!("the base `{other}` is not known"),
        };
        let mut own =
            Self { name: name.into(), is_of_base, is_binary: base == "base64Binary", ..Self::default() };
        for facet in parts(restriction) {
            match (&facet.name[..], attribute(facet, "value")?) {
                ("minLength", value) => own.length.0 = value.parse()?,
                ("maxLength", value) => own.length.1 = Some(value.parse()?),
                ("totalDigits", value) => own.digits.0 = Some(value.parse()?),
                ("fractionDigits", value) => own.digits.1 = Some(value.parse()?),
                ("minInclusive", "0") => own.is_unsigned = true,
                ("enumeration", value) => own.choices.push(value.to_owned()),
                ("pattern", value) if own.pattern.is_none() => {
                    own.pattern = Some(Regex::new(&format!("^(?:{value})$"))?)
                }
                (other, _) => bail!("such a `{other}` is not known"),
            }
        }
        Ok(own)
    }

    fn check(&self, text: &str) -> Result<(), String> {
        let text = if self.is_of_base.is_some() { text.trim_matches(SPACE) } else { text };
        let is_within = |count: usize, most: Option<usize>| most.is_none_or(|most| count <= most);
        let length =
            if self.is_binary { base64_length(text).unwrap_or_default() } else { text.chars().count() };
        let is_small = |Decimal { is_negative, whole, fraction }| {
            is_within(whole.len() + fraction.len(), self.digits.0)
                && is_within(fraction.len(), self.digits.1)
                && !(is_negative && self.is_unsigned)
        };
        let fits = self.is_of_base.is_none_or(|it| it(text) && Decimal::parse(text).is_none_or(is_small))
            && length >= self.length.0
            && is_within(length, self.length.1)
            && self.pattern.as_ref().is_none_or(|it| it.is_match(text))
            && (self.choices.is_empty() || self.choices.iter().any(|it| it == text));
        fits.then_some(()).ok_or_else(|| format!(": `{text:.60}` is no {}", self.name))
    }
}

impl Schema {
    pub(crate) fn read(text: &[u8], version: &str) -> anyhow::Result<Self> {
        let top = xml::parse_keeping(text, |_| true).map_err(|it| anyhow!(it.text))?;
        let schema = only_part(&top)?;
        ensure!(
            attribute(schema, "targetNamespace")? == format!("{ISO}{version}"),
            "it is not for {version}"
        );
        let mut types = Vec::from_iter(parts(schema).filter(|it| it.name != "element"));
        types.sort_by_key(|it| it.attribute("name") != Some("Document"));
        let names = types.iter().map(|it| attribute(it, "name")).collect::<anyhow::Result<Vec<_>>>()?;
        ensure!(names.first() == Some(&"Document"), "it has no type `Document`");
        let places = HashMap::from_iter(names.iter().copied().zip(0..));
        let place = |element: &Element, name: &str| {
            let name = unprefixed(attribute(element, name)?);
            places.get(name).copied().with_context(|| format!("the type `{name}` is not known"))
        };
        let particle = |part: &Element| {
            let count = |name| match part.attribute(name) {
                Some("unbounded") => Ok(usize::MAX),
                count => count.map_or(Ok(1), str::parse),
            };
            let element = match &part.name[..] {
                "element" => Some((attribute(part, "name")?.into(), place(part, "type")?)),
                "any" => None,
                other => bail!("a `{other}` among elements is not known"),
            };
            Ok(Particle { element, least: count("minOccurs")?, most: count("maxOccurs")? })
        };
        let read = |name: &str, definition: &Element| {
            let part = only_part(definition)?;
            ensure!(
                part.name == "restriction" || part.attributes.is_empty(),
                "a repeated `{}` is not known",
                part.name
            );
            Ok(match &part.name[..] {
                "sequence" => Type::Sequence(parts(part).map(particle).collect::<anyhow::Result<_>>()?),
                "choice" => Type::Choice(parts(part).map(particle).collect::<anyhow::Result<_>>()?),
                "restriction" => Type::Text(Restriction::read(name, part)?),
                "simpleContent" => {
                    let (extension, own) = (only_part(part)?, only_part(only_part(part)?)?);
                    ensure!(own.attribute("use") == Some("required"), "an attribute must be required");
                    Type::Attributed(
                        place(extension, "base")?,
                        attribute(own, "name")?.into(),
                        place(own, "type")?,
                    )
                }
                other => bail!("a `{other}` is not known"),
            })
        };
        let types =
            names.iter().zip(types).map(|(name, it)| read(name, it).with_context(|| format!("in `{name}`")));
        Ok(Self(types.collect::<anyhow::Result<_>>()?))
    }

    fn check_text(&self, place: usize, text: &str) -> Result<(), String> {
        match &self.0[place] {
            Type::Text(restriction) => restriction.check(text),
            _ => Err(": its schema has no text here".into()),
        }
    }

    /// Takes the elements that fit from the front.
    fn take(&self, particle: &Particle, rest: &mut &[Element]) -> Result<(), String> {
        let fits = |child: &&Element| particle.element.as_ref().is_none_or(|it| it.0 == child.name);
        let taken;
        (taken, *rest) = rest.split_at(rest.iter().take(particle.most).take_while(fits).count());
        if taken.len() < particle.least {
            let wanted = particle.element.as_ref().map_or("an element", |it| &it.0);
            return Err(format!(
                ": `{wanted}` must come {}",
                rest.first().map_or("last".into(), |it| format!("before `{}`", it.name))
            ));
        }
        let Some((_, place)) = particle.element else { return Ok(()) };
        taken.iter().try_for_each(|child| self.check(place, child))
    }

    /// An error begins with the path to its element.
    pub(crate) fn check(&self, place: usize, element: &Element) -> Result<(), String> {
        let (kind, mut rest) = (&self.0[place], &element.children[..]);
        let mut check = || {
            let known = if let Type::Attributed(_, name, _) = kind { Some(name) } else { None };
            if let Some(other) =
                element.attributes.iter().find(|it| Some(&it.name) != known || !it.namespace.is_empty())
            {
                return Err(format!(": it cannot have the attribute `{}`", other.name));
            }
            match kind {
                Type::Text(restriction) => restriction.check(&element.text)?,
                Type::Attributed(text, name, own) => {
                    self.check_text(*own, element.attribute(name).ok_or(format!(": it needs `{name}`"))?)?;
                    self.check_text(*text, &element.text)?;
                }
                _ if !element.text.trim_matches(SPACE).is_empty() => {
                    return Err(": it cannot have text".into());
                }
                Type::Sequence(particles) => particles.iter().try_for_each(|it| self.take(it, &mut rest))?,
                Type::Choice(particles) => {
                    let first = rest.first().ok_or(": it cannot be empty")?;
                    let is_chosen = |it: &&Particle| it.element.as_ref().is_none_or(|it| it.0 == first.name);
                    particles.iter().find(is_chosen).map_or(Ok(()), |it| self.take(it, &mut rest))?;
                }
            }
            rest.first().map_or(Ok(()), |it| Err(format!(": `{}` cannot come here", it.name)))
        };
        check().map_err(|why| format!("/{}{why}", element.name))
    }
}

impl Schemas {
    /// From files such as `pacs.008.001.08.xsd`.
    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let load = |kind: Kind| {
            let path = folder.join(format!("{}.xsd", kind.version()));
            let schema =
                std::fs::read(&path).map_err(Into::into).and_then(|it| Schema::read(&it, kind.version()));
            Ok((kind, schema.with_context(|| format!("cannot read {}", path.display()))?))
        };
        Ok(Self(Kind::ALL.into_iter().map(load).collect::<anyhow::Result<_>>()?))
    }

    pub(crate) fn check(&self, message: &Message) -> Result<()> {
        let mut schemas = self.0.iter().filter(|it| it.0 == message.kind);
        schemas.try_for_each(|it| it.1.check(0, message.document)).map_err(Refusal::malformed)
    }
}
