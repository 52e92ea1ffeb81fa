//! XML as a tree, and the one form in which a tree is written.
//!
//! A repeat is known by the hash of that form, so it may never change. It has no prefixes on elements, comments,
//! hints of a schema's place, or space between elements.

use std::{borrow::Cow, sync::Arc};

use quick_xml::{
    NsReader, XmlVersion,
    escape::resolve_xml_entity,
    events::{BytesStart, Event},
    name::{NamespaceResolver, ResolveResult},
};
use smol_str::SmolStr;

use crate::refusal::{Refusal, Result};

pub const ISO: &str = "urn:iso:std:iso:20022:tech:xsd:";
const INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";
const XML: &str = "http://www.w3.org/XML/1998/namespace";
const MOST_DEPTH: usize = 48;
const MOST_ATTRIBUTES: usize = 32;
const MOST_WRAPPERS_ATTRIBUTES: usize = 128;
/// One that is declared once may be copied for each element.
const MOST_NAMESPACE_BYTES: usize = 256;
pub const SPACE: [char; 4] = [' ', '\t', '\n', '\r'];

#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Attribute {
    pub namespace: String,
    pub name: SmolStr,
    pub value: String,
}

/// It has text or children, and never both.
#[derive(Clone, PartialEq, Eq, Debug, Default)]
pub struct Element {
    pub namespace: Arc<str>,
    pub name: SmolStr,
    pub attributes: Vec<Attribute>,
    pub text: String,
    pub children: Vec<Element>,
}

pub fn is_char(char: char) -> bool {
    !matches!(char, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}

fn is_space(text: &str) -> bool {
    text.bytes().all(|it| SPACE.contains(&it.into()))
}

fn checked_name(name: &str) -> Result<SmolStr, String> {
    let is_letter = |it: u8| it.is_ascii_alphabetic() || it == b'_';
    let is_sound = name.bytes().next().is_some_and(is_letter)
        && name.bytes().all(|it| is_letter(it) || it.is_ascii_digit() || it == b'-' || it == b'.');
    is_sound.then(|| name.into()).ok_or_else(|| format!("`{name}` is no name of ASCII letters and digits"))
}

fn check_text(text: &str) -> Result<(), String> {
    match text.chars().find(|it| !is_char(*it)) {
        Some(char) => Err(format!("XML cannot hold the character U+{:04X}", u32::from(char))),
        None => Ok(()),
    }
}

fn namespace(found: ResolveResult<'_>) -> Result<&str, String> {
    match found {
        ResolveResult::Bound(namespace) => Ok(namespace.0),
        ResolveResult::Unbound => Ok(""),
        ResolveResult::Unknown(prefix) => Err(format!("the prefix `{prefix}` has no namespace")),
    }
}

/// Other than its parent's, a namespace must be plain enough to be the same to every reader.
fn checked_namespace(namespace: &str) -> Result<&str, String> {
    if namespace.len() > MOST_NAMESPACE_BYTES {
        return Err(format!("a namespace may have {MOST_NAMESPACE_BYTES} bytes"));
    }
    let is_plain = namespace.bytes().all(|it| it.is_ascii_alphanumeric() || b":/._-#~+@?=,;".contains(&it));
    is_plain.then_some(namespace).ok_or_else(|| format!("`{namespace}` is no plain namespace"))
}

/// Of a header or a wrapper, which goes no further. It keeps only its name and its plain attributes.
fn begin_wrapper(start: &BytesStart) -> Result<Element, String> {
    let mut attributes = Vec::new();
    for (count, attribute) in start.attributes().enumerate() {
        let attribute = attribute.map_err(|it| it.to_string())?;
        if count == MOST_WRAPPERS_ATTRIBUTES {
            return Err(format!("an element may have {MOST_WRAPPERS_ATTRIBUTES} attributes"));
        }
        let value = attribute.normalized_value(XmlVersion::Implicit1_0).map_err(|it| it.to_string())?;
        let (name, value) = (attribute.key.into_inner().into(), value.into_owned());
        attributes.push(Attribute { namespace: String::new(), name, value });
    }
    Ok(Element { name: start.local_name().into_inner().into(), attributes, ..Element::default() })
}

fn begin(start: &BytesStart, names: &NamespaceResolver, parent: &Element) -> Result<Element, String> {
    let (found, name) = names.resolve_element(start.name());
    let namespace = match self::namespace(found)? {
        same if same == &*parent.namespace => parent.namespace.clone(),
        XML => return Err("no element has the prefix `xml`".into()),
        other => checked_namespace(other)?.into(),
    };
    let mut attributes = Vec::<Attribute>::new();
    for (count, attribute) in start.attributes().enumerate() {
        let attribute = attribute.map_err(|it| it.to_string())?;
        if count == MOST_ATTRIBUTES {
            return Err(format!("an element may have {MOST_ATTRIBUTES} attributes"));
        }
        if attribute.key.as_namespace_binding().is_some() {
            continue;
        }
        let (found, name) = names.resolve_attribute(attribute.key);
        let (namespace, name) = (checked_namespace(self::namespace(found)?)?, name.into_inner());
        let value = attribute.normalized_value(XmlVersion::Implicit1_0).map_err(|it| it.to_string())?;
        check_text(&value)?;
        match (namespace, name) {
            (INSTANCE, "schemaLocation" | "noNamespaceSchemaLocation") => {}
            (INSTANCE, _) => return Err(format!("`xsi:{name}` is not taken")),
            _ if attributes.iter().any(|it| it.name == name && it.namespace == namespace) => {
                return Err(format!("it has the attribute `{name}` twice"));
            }
            _ => attributes.push(Attribute {
                namespace: namespace.to_owned(),
                name: checked_name(name)?,
                value: value.into_owned(),
            }),
        }
    }
    attributes.sort_by(|one, other| (&one.namespace, &one.name).cmp(&(&other.namespace, &other.name)));
    let name = checked_name(name.into_inner())?;
    Ok(Element { namespace, name, attributes, text: String::new(), children: Vec::new() })
}

fn read(
    reader: &mut NsReader<&[u8]>,
    is_ascii: bool,
    is_kept: impl Fn(&str) -> bool,
) -> Result<Element, String> {
    // The text since the last tag.
    let (mut open, mut text) = (vec![Element::default()], String::new());
    loop {
        let event = reader.read_event().map_err(|it| it.to_string())?;
        let is_within = open[1..].iter().any(|it| is_kept(&it.name));
        let (depth, last) = (open.len(), open.last_mut().expect("only the end takes the first"));
        let is_leaf = matches!(event, Event::End(_)) && last.children.is_empty();
        if matches!(event, Event::Start(_) | Event::End(_) | Event::Eof) && !is_leaf {
            if (is_within || depth == 1) && !is_space(&text) {
                return Err(format!("the text `{:.40}` stands beside elements", text.trim()));
            }
            text.clear();
        }
        match event {
            Event::Start(_) if depth > MOST_DEPTH => return Err(format!("it nests over {MOST_DEPTH} deep")),
            Event::Start(start) => {
                let element = match is_within || is_kept(start.local_name().into_inner()) {
                    true => begin(&start, reader.resolver(), last)?,
                    false => begin_wrapper(&start)?,
                };
                open.push(element);
            }
            Event::End(_) => {
                check_text(&text)?;
                let element = Element { text: text.clone(), ..open.pop().expect("it was just read") };
                text.clear();
                open.last_mut().ok_or("it ends more than it begins")?.children.push(element);
            }
            Event::Text(part) => text.push_str(&part.xml10_content()),
            Event::CData(part) => text.push_str(&part.xml10_content()),
            Event::GeneralRef(name) => match name.resolve_char_ref().map_err(|it| it.to_string())? {
                Some(char) => text.push(char),
                None => {
                    text += resolve_xml_entity(&name).ok_or_else(|| format!("`&{};` is unknown", &*name))?
                }
            },
            Event::DocType(_) => return Err("a DTD is not allowed".into()),
            Event::Decl(declaration) => {
                let encoding = declaration.encoding().transpose().map_err(|it| it.to_string())?;
                if let Some(other) = encoding.filter(|it| !it.eq_ignore_ascii_case("utf-8") && !is_ascii) {
                    return Err(format!("it says that it is in {other}, but ISO 20022 is in UTF-8"));
                }
            }
            Event::Comment(_) | Event::PI(_) | Event::Empty(_) => {}
            Event::Eof if depth > 1 => return Err(format!("it ends within `{}`", last.name)),
            Event::Eof => return Ok(std::mem::take(last)),
        }
    }
}

/// Returns an element with no name, which holds those at the top. A header may stand beside its document there.
pub fn parse(bytes: &[u8]) -> Result<Element> {
    parse_keeping(bytes, |name| name == "Document")
}

/// Only the elements that are kept, with all that they hold, must be fit to be written again.
pub fn parse_keeping(bytes: &[u8], is_kept: impl Fn(&str) -> bool) -> Result<Element> {
    let text = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0'));
    let text = text.ok_or_else(|| Refusal::malformed("a message must be in UTF-8"))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let mut reader = NsReader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    read(&mut reader, text.is_ascii(), is_kept).map_err(|why| {
        let before = &bytes[..bytes.len().min(reader.buffer_position() as usize)];
        Refusal::malformed(format!("line {}: {why}", before.split(|it| *it == b'\n').count()))
    })
}

impl Element {
    pub fn all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        self.children.iter().filter(move |it| it.name == name)
    }

    /// By a path such as `PmtId/TxId`. Two are refused, since another reader might take the other.
    pub fn find(&self, path: &str) -> Result<Option<&Self>> {
        let mut element = self;
        for name in path.split('/') {
            let mut found = element.all(name);
            let Some(child) = found.next() else { return Ok(None) };
            if found.next().is_some() {
                return Err(Refusal::malformed(format!("`{}` may have only one `{name}`", element.name)));
            }
            element = child;
        }
        Ok(Some(element))
    }

    pub fn need(&self, path: &str) -> Result<&Self> {
        self.find(path)?.ok_or_else(|| Refusal::malformed(format!("`{}` has no `{path}`", self.name)))
    }

    pub fn text_at(&self, path: &str) -> Result<Option<&str>> {
        Ok(self.find(path)?.map(|it| &it.text[..]))
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        let found = self.attributes.iter().find(|it| it.name == name && it.namespace.is_empty());
        found.map(|it| &it.value[..])
    }

    pub fn write(&self) -> String {
        let mut out = Writer::default();
        out.element(self, "");
        out.0
    }
}

#[derive(Default)]
pub struct Writer(pub String);

impl Writer {
    pub fn document(version: &str, body: &str, fill: impl FnOnce(&mut Self)) -> String {
        let mut out = Self(String::with_capacity(1024));
        out.tagged("Document", &[("xmlns", &format!("{ISO}{version}"))], |out| out.nest(body, fill));
        out.0
    }

    /// A character that XML cannot hold is replaced.
    fn escaped(&mut self, text: &str, is_attribute: bool) {
        for char in text.chars() {
            match char {
                '&' => self.0 += "&amp;",
                '<' => self.0 += "&lt;",
                '>' => self.0 += "&gt;",
                '\r' => self.0 += "&#13;",
                '"' if is_attribute => self.0 += "&quot;",
                '\n' if is_attribute => self.0 += "&#10;",
                '\t' if is_attribute => self.0 += "&#9;",
                _ => self.0.push(if is_char(char) { char } else { char::REPLACEMENT_CHARACTER }),
            }
        }
    }

    pub fn tagged(&mut self, name: &str, attributes: &[(&str, &str)], fill: impl FnOnce(&mut Self)) {
        self.0.extend(["<", name]);
        for (name, value) in attributes {
            self.0.extend([" ", name, "=\""]);
            self.escaped(value, true);
            self.0.push('"');
        }
        self.0.push('>');
        fill(self);
        self.0.extend(["</", name, ">"]);
    }

    pub fn nest(&mut self, path: &str, fill: impl FnOnce(&mut Self)) {
        path.split('/').for_each(|name| self.0.extend(["<", name, ">"]));
        fill(self);
        path.rsplit('/').for_each(|name| self.0.extend(["</", name, ">"]));
    }

    pub fn leaf(&mut self, path: &str, text: &str) {
        self.nest(path, |out| out.escaped(text, false));
    }

    pub fn maybe(&mut self, path: &str, text: &Option<impl AsRef<str>>) {
        text.iter().for_each(|it| self.leaf(path, it.as_ref()));
    }

    /// Text for people, which is cut to `most` characters, and left out if it is empty.
    pub fn prose(&mut self, path: &str, text: &str, most: usize) {
        self.maybe(path, &pieces(text, most).next());
    }

    fn element(&mut self, element: &Element, outer: &str) {
        let mut attributes = Vec::<(Cow<str>, &str)>::new();
        attributes.extend((&*element.namespace != outer).then(|| ("xmlns".into(), &*element.namespace)));
        for (place, Attribute { namespace, name, value }) in element.attributes.iter().enumerate() {
            match &namespace[..] {
                "" => attributes.push((name.as_str().into(), value)),
                XML => attributes.push((format!("xml:{name}").into(), value)),
                other => attributes.extend([
                    (format!("xmlns:a{place}").into(), other),
                    (format!("a{place}:{name}").into(), value),
                ]),
            }
        }
        self.tagged(&element.name, &Vec::from_iter(attributes.iter().map(|it| (&*it.0, it.1))), |out| {
            out.escaped(&element.text, false);
            element.children.iter().for_each(|child| out.element(child, &element.namespace));
        });
    }
}

/// Each has `most` characters, but the last.
pub fn pieces(mut text: &str, most: usize) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let piece;
        (piece, text) = text.split_at(text.char_indices().nth(most).map_or(text.len(), |it| it.0));
        (!piece.is_empty()).then_some(piece)
    })
}
