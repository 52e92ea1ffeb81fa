//! CBOR to JSON. A vat may return any bytes, so nothing here trusts a length, a depth or a reference's index.
//! The output has no line breaks.

use std::{borrow::Cow, collections::BTreeSet};

use base64::{Engine, prelude::BASE64_STANDARD};
use vatkeep_abi::Effect;
use vatkeep_wire::Token;

use super::{ARRAY, BYTES, MAP, NEGATIVE, SIMPLE, TAG, TEXT, UNSIGNED, looks_special, plain_run};
use crate::{Code, Error, Json};

/// Deeper than arguments may be, since a vat can wrap what it was given.
const MAX_RESULT_DEPTH: usize = 256;
const BREAK: u8 = 0xff;

/// Appends a value's JSON to `out`, or appends nothing. Each reference is written as `url_prefix` and its token.
pub fn write_json(body: &[u8], refs: &[Token], url_prefix: &str, out: &mut Vec<u8>) -> Result<(), Error> {
    let start = out.len();
    let mut writer = Writer { cbor: Cbor(body), odd_maps: BTreeSet::new(), refs, url_prefix, out };
    let mut written = Cbor(body).survey(0, &mut writer.odd_maps).and_then(|()| writer.value(0));
    if written.is_ok() && !writer.cbor.0.is_empty() {
        written = Err("bytes follow it");
    }
    written.map_err(|why| {
        out.truncate(start);
        Error::new(Code::BadResult, Effect::Ran, format!("the call's result has no JSON form: {why}"))
    })
}

/// A value's JSON, with references as bare tokens.
pub fn to_json(body: &[u8], refs: &[Token]) -> Result<Json, Error> {
    let mut out = Vec::new();
    write_json(body, refs, "", &mut out)?;
    Ok(serde_json::from_slice(&out).expect("`write_json` writes JSON"))
}

type Read<T = ()> = Result<T, &'static str>;

#[derive(Clone, Copy)]
struct Head {
    major: u8,
    info: u8,
    number: u64,
}

impl Head {
    /// How many items follow; `None` if a break ends them.
    fn length(self) -> Option<u64> {
        (self.info != 31).then_some(self.number)
    }
}

/// The bytes not yet read.
#[derive(Clone, Copy)]
struct Cbor<'a>(&'a [u8]);

impl<'a> Cbor<'a> {
    fn take(&mut self, count: u64) -> Read<&'a [u8]> {
        self.0.split_off(..usize::try_from(count).unwrap_or(usize::MAX)).ok_or("it is cut short")
    }

    #[inline]
    fn head(&mut self) -> Read<Head> {
        let first = self.take(1)?[0];
        let (major, info) = (first >> 5, first & 31);
        let number = match info {
            0..24 => info.into(),
            24..28 => self.take(1 << (info - 24))?.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
            31 if (BYTES..=MAP).contains(&major) => 0,
            _ => return Err("it is not CBOR"),
        };
        Ok(Head { major, info, number })
    }

    /// Whether another item follows in a container that has `left` to go.
    fn more(&mut self, left: &mut Option<u64>) -> bool {
        match left {
            Some(0) => false,
            Some(left) => {
                *left -= 1;
                true
            }
            None => self.0.strip_prefix(&[BREAK]).map(|rest| self.0 = rest).is_none(),
        }
    }

    #[inline]
    fn bytes(&mut self, head: Head) -> Read<Cow<'a, [u8]>> {
        match head.length() {
            Some(length) => self.take(length).map(Cow::Borrowed),
            None => self.chunks(head).map(Cow::Owned),
        }
    }

    #[cold]
    fn chunks(&mut self, head: Head) -> Read<Vec<u8>> {
        let mut whole = Vec::new();
        while self.more(&mut None) {
            let chunk = self.head()?;
            let length = chunk.length().filter(|_| chunk.major == head.major).ok_or("it is not CBOR")?;
            whole.extend_from_slice(self.take(length)?);
        }
        Ok(whole)
    }

    /// Passes over one value. Each map in it with a key that cannot be a JSON object's, which is text or an integer in
    /// quotes, is added to `odd_maps` by how many bytes follow its head.
    fn survey(&mut self, depth: usize, odd_maps: &mut BTreeSet<usize>) -> Read {
        // The parts of a reference or a long integer are no level of the result.
        check_depth(depth.saturating_sub(1))?;
        let head = self.head()?;
        match head.major {
            BYTES | TEXT => drop(self.bytes(head)?),
            ARRAY | MAP => {
                let (place, mut left) = (self.0.len(), head.length());
                while self.more(&mut left) {
                    if head.major == MAP {
                        if !matches!({ *self }.head()?.major, TEXT | UNSIGNED | NEGATIVE | TAG) {
                            odd_maps.insert(place);
                        }
                        self.survey(depth + 1, odd_maps)?;
                    }
                    self.survey(depth + 1, odd_maps)?;
                }
            }
            TAG => self.survey(depth + 1, odd_maps)?,
            _ => {}
        }
        Ok(())
    }

    /// If the map that begins here is a reference, its index and what follows it.
    fn reference(mut self, mut left: Option<u64>) -> Option<(u64, Self)> {
        self.more(&mut left).then_some(())?;
        self.0 = self.0.strip_prefix(b"\x64$ref")?;
        let index = self.head().ok().filter(|head| head.major == UNSIGNED)?.number;
        (!self.more(&mut left)).then_some((index, self))
    }
}

fn check_depth(depth: usize) -> Read {
    if depth > MAX_RESULT_DEPTH { Err("it nests more than 256 deep") } else { Ok(()) }
}

fn utf8(bytes: &[u8]) -> Read<&str> {
    str::from_utf8(bytes).map_err(|_| "its text is not UTF-8")
}

struct Writer<'a> {
    cbor: Cbor<'a>,
    /// See [`Cbor::survey`].
    odd_maps: BTreeSet<usize>,
    refs: &'a [Token],
    url_prefix: &'a str,
    out: &'a mut Vec<u8>,
}

impl Writer<'_> {
    fn put(&mut self, text: &str) {
        self.out.extend_from_slice(text.as_bytes());
    }

    fn put_json(&mut self, value: impl serde::Serialize) {
        serde_json::to_writer(&mut *self.out, &value).expect("text and numbers serialise");
    }

    #[inline]
    fn put_text(&mut self, text: &[u8]) -> Read {
        if !text.is_ascii() || plain_run(text) < text.len() {
            return utf8(text).map(|text| self.put_json(text));
        }
        self.out.reserve(text.len() + 2);
        self.put("\"");
        self.out.extend_from_slice(text);
        self.put("\"");
        Ok(())
    }

    fn value(&mut self, depth: usize) -> Read {
        check_depth(depth)?;
        let head = self.cbor.head()?;
        match (head.major, head.info) {
            (TAG, vatkeep_abi::SOME_TAG) => self.value(depth + 1)?,
            (UNSIGNED | NEGATIVE | TAG, _) => self.integer(head)?,
            (BYTES, _) => {
                let base64 = BASE64_STANDARD.encode(self.cbor.bytes(head)?);
                self.put("{\"$bytes\":\"");
                self.put(&base64);
                self.put("\"}");
            }
            (TEXT, _) => {
                let text = self.cbor.bytes(head)?;
                self.put_text(&text)?;
            }
            (ARRAY, _) => self.items(head, "[", "]", |writer| writer.value(depth + 1))?,
            (MAP, _) => self.map(head, depth + 1)?,
            (SIMPLE, 20) => self.put("false"),
            (SIMPLE, 21) => self.put("true"),
            (SIMPLE, 22 | 23) => self.put("null"),
            (SIMPLE, 25) => self.float(half_float(head.number as u16)),
            (SIMPLE, 26) => self.float(f32::from_bits(head.number as u32).into()),
            (SIMPLE, 27) => self.float(f64::from_bits(head.number)),
            _ => return Err("it holds an unknown simple value"),
        }
        Ok(())
    }

    fn integer(&mut self, head: Head) -> Read {
        let (negative, number) = match (head.major, head.number) {
            (TAG, tag @ (2 | 3)) => {
                let digits =
                    Some(self.cbor.head()?).filter(|head| head.major == BYTES).ok_or("it is not CBOR")?;
                let digits = self.cbor.bytes(digits)?;
                let number = digits
                    .iter()
                    .try_fold(0u128, |sum, &byte| Some(sum.checked_mul(256)? | u128::from(byte)));
                (tag == 3, number)
            }
            (TAG, _) => return Err("it holds an unknown tag"),
            (major, number) => (major == NEGATIVE, Some(number.into())),
        };
        let magnitude = number.and_then(|number| number.checked_add(negative.into()));
        self.put(if negative { "-" } else { "" });
        self.put(itoa::Buffer::new().format(magnitude.ok_or("it holds an integer past 128 bits")?));
        Ok(())
    }

    fn float(&mut self, number: f64) {
        if number.is_finite() {
            self.put_json(number)
        } else {
            self.put(&format!("{{\"$float\":\"{number}\"}}"))
        }
    }

    fn items(
        &mut self,
        head: Head,
        open: &str,
        close: &str,
        mut item: impl FnMut(&mut Self) -> Read,
    ) -> Read {
        self.put(open);
        let mut left = head.length();
        let mut comma = "";
        while self.cbor.more(&mut left) {
            self.put(std::mem::replace(&mut comma, ","));
            item(self)?;
        }
        self.put(close);
        Ok(())
    }

    fn map(&mut self, head: Head, depth: usize) -> Read {
        if let Some((index, rest)) = self.cbor.reference(head.length()) {
            self.cbor = rest;
            self.put("{");
            self.reference_entry(index)?;
            self.put("}");
            Ok(())
        } else if !self.odd_maps.contains(&self.cbor.0.len()) {
            self.items(head, "{", "}", |writer| {
                // The SDK writes so a reference that a tagged or flattened type has put among other entries.
                if let [0x64, b'$', b'r', b'e', b'f', 0x1a, 0, 0, high, low, rest @ ..] = writer.cbor.0 {
                    writer.cbor.0 = rest;
                    return writer.reference_entry(u16::from_be_bytes([*high, *low]).into());
                }
                writer.key()?;
                writer.put(":");
                writer.value(depth)
            })
        } else {
            self.items(head, "{\"$map\":[", "]}", |writer| {
                writer.put("[");
                writer.value(depth)?;
                writer.put(",");
                writer.value(depth)?;
                writer.put("]");
                Ok(())
            })
        }
    }

    fn reference_entry(&mut self, index: u64) -> Read {
        let token = usize::try_from(index).ok().and_then(|index| self.refs.get(index));
        let mut digits = [0; 32];
        hex::encode_to_slice(token.ok_or("it names a reference that it does not hold")?.0, &mut digits)
            .expect("16 bytes are 32 digits");
        self.put("\"$ref\":\"");
        self.put(self.url_prefix);
        self.out.extend_from_slice(&digits);
        self.put("\"");
        Ok(())
    }

    fn key(&mut self) -> Read {
        let head = self.cbor.head()?;
        if head.major == TEXT {
            let key = self.cbor.bytes(head)?;
            if key.starts_with(b"$") && looks_special(utf8(&key)?) {
                self.put("\"$");
                self.out.extend_from_slice(&key);
                self.put("\"");
            } else {
                self.put_text(&key)?;
            }
        } else {
            self.put("\"");
            self.integer(head)?;
            self.put("\"");
        }
        Ok(())
    }
}

fn half_float(bits: u16) -> f64 {
    let fraction = f64::from(bits & 0x3ff);
    let magnitude = match bits >> 10 & 31 {
        0 => fraction * 2f64.powi(-24),
        31 if fraction == 0.0 => f64::INFINITY,
        31 => f64::NAN,
        exponent => (fraction + 1024.0) * 2f64.powi(i32::from(exponent) - 25),
    };
    if bits >> 15 == 1 { -magnitude } else { magnitude }
}
