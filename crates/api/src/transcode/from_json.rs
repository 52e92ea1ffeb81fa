//! JSON to CBOR. `serde_json` would round an integer past 64 bits to a float, so this reads the text itself.
//!
//! Lengths are definite and heads are shortest, so texts that differ only in spacing or escapes give equal bytes,
//! and count as the same arguments under an idempotency key.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_STANDARD};
use vatkeep_abi::{MAX_BODY_BYTES, MAX_REFS, REF_KEY};
use vatkeep_requests::ClientValue;
use vatkeep_wire::Token;

use super::{ARRAY, BYTES, MAP, NEGATIVE, TAG, TEXT, UNSIGNED, looks_special, plain_run};
use crate::{Code, Error, MAX_DEPTH, Ref};

/// Reads a call's arguments, which are a JSON array. Empty text means none.
pub fn arguments(json: &str) -> Result<ClientValue, Error> {
    let text = json.trim_start_matches('\u{feff}');
    let mut reader =
        Reader { text, at: 0, body: Vec::with_capacity(text.len().min(MAX_BODY_BYTES)), refs: Vec::new() };
    match reader.peek() {
        None => reader.head(ARRAY, 0),
        Some(b'[') => reader.value(1)?,
        Some(b'/' | b'#') => return Err(*reader.malformed("JSON has no comments")),
        Some(_) => return Err(*reader.malformed("arguments are an array, such as [] or [\"alice\", 100]")),
    }
    if reader.peek().is_some() {
        return Err(*reader.malformed("text follows the arguments"));
    }
    Ok(ClientValue { body: reader.body, refs: reader.refs })
}

const SHORT_STRING_BYTES: usize = 128;

type Read<T = ()> = Result<T, Box<Error>>;

impl From<Box<Error>> for Error {
    fn from(error: Box<Error>) -> Self {
        *error
    }
}

struct Reader<'a> {
    text: &'a str,
    at: usize,
    body: Vec<u8>,
    refs: Vec<Token>,
}

impl<'a> Reader<'a> {
    #[cold]
    fn fail(&self, code: Code, what: &str) -> Box<Error> {
        let before = &self.text.as_bytes()[..self.at.min(self.text.len())];
        let line = 1 + before.iter().filter(|&&byte| byte == b'\n').count();
        let column = 1 + before.iter().rev().take_while(|&&byte| byte != b'\n').count();
        Box::new(Error::refused(code, format!("{what} (line {line}, column {column} of the arguments)")))
    }

    fn malformed(&self, what: &str) -> Box<Error> {
        self.fail(Code::BadRequest, what)
    }

    fn byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.at).copied()
    }

    /// The next byte that is not white space.
    fn peek(&mut self) -> Option<u8> {
        while matches!(self.byte(), Some(b' ' | b'\t' | b'\r' | b'\n')) {
            self.at += 1;
        }
        self.byte()
    }

    fn eat(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.at += usize::from(found);
        found
    }

    #[inline(always)]
    fn expect(&mut self, byte: u8) -> Read {
        if self.eat(byte) { Ok(()) } else { Err(self.expected(byte)) }
    }

    #[cold]
    fn expected(&self, byte: u8) -> Box<Error> {
        self.malformed(&format!("expected `{}`", char::from(byte)))
    }

    fn head(&mut self, major: u8, number: u64) {
        write_head(&mut self.body, major, number);
    }

    #[inline]
    fn string_item(&mut self, major: u8, bytes: &[u8]) {
        self.head(major, bytes.len() as u64);
        self.body.extend_from_slice(bytes);
    }

    fn float(&mut self, number: f64) {
        self.body.push(0xfb);
        self.body.extend_from_slice(&number.to_be_bytes());
    }

    fn value(&mut self, depth: usize) -> Read {
        match self.peek() {
            Some(b'[' | b'{') if depth > MAX_DEPTH => {
                return Err(self.fail(Code::TooDeep, &format!("values nest more than {MAX_DEPTH} deep")));
            }
            Some(b'[') => self.items(ARRAY, b'[', b']', |reader| reader.value(depth + 1))?,
            Some(b'{') => self.object(depth)?,
            Some(b'"') => {
                let text = self.string()?;
                self.string_item(TEXT, text.as_bytes());
            }
            Some(b'-' | b'0'..=b'9') => self.number()?,
            _ => {
                let rest = &self.text.as_bytes()[self.at..];
                let words = [("false", 0xf4), ("true", 0xf5), ("null", 0xf6)];
                let found = words.into_iter().find(|(word, _)| rest.starts_with(word.as_bytes()));
                let (word, item) = found.ok_or_else(|| self.malformed("expected a JSON value"))?;
                self.at += word.len();
                self.body.push(item);
            }
        }
        if self.body.len() > MAX_BODY_BYTES {
            let what = format!("the arguments take more than {MAX_BODY_BYTES} bytes as CBOR");
            return Err(self.fail(Code::TooLarge, &what));
        }
        Ok(())
    }

    /// Reads items with commas between them, and then writes their count in front.
    fn items(&mut self, major: u8, open: u8, close: u8, mut item: impl FnMut(&mut Self) -> Read) -> Read {
        self.expect(open)?;
        let start = self.body.len();
        self.body.push(0);
        let mut count = 0;
        while !self.eat(close) {
            if count > 0 && !self.eat(b',') {
                return Err(self.malformed(&format!("expected `,` or `{}`", char::from(close))));
            }
            item(self)?;
            count += 1;
        }
        if count < 24 {
            self.body[start] = major << 5 | count as u8;
        } else {
            let mut head = Vec::new();
            write_head(&mut head, major, count);
            self.body.splice(start..=start, head);
        }
        Ok(())
    }

    fn object(&mut self, depth: usize) -> Read {
        let open = self.at;
        self.at += 1;
        if self.peek() == Some(b'"') && matches!(self.text.as_bytes().get(self.at + 1), Some(b'$' | b'\\')) {
            let key = self.string()?;
            if looks_special(&key) && !key.starts_with("$$") {
                return self.special(&key, depth);
            }
        }
        self.at = open;
        self.items(MAP, b'{', b'}', |reader| {
            let key = reader.string()?;
            let key = if looks_special(&key) { reader.unescape_key(&key)? } else { &key };
            reader.string_item(TEXT, key.as_bytes());
            reader.expect(b':')?;
            reader.value(depth + 1)
        })
    }

    fn unescape_key<'k>(&self, key: &'k str) -> Read<&'k str> {
        match &key[1..] {
            REF_KEY => Err(self.malformed("a vat cannot be given the key `$ref` as text")),
            key if key.starts_with('$') => Ok(key),
            _ => Err(self.malformed(&format!("`{key}` must be its object's only key"))),
        }
    }

    fn special(&mut self, key: &str, depth: usize) -> Read {
        self.expect(b':')?;
        match key {
            "$ref" => self.reference()?,
            "$bytes" => {
                let bytes = BASE64_STANDARD.decode(&*self.string()?);
                let bytes = bytes.map_err(|_| self.malformed("`$bytes` takes standard, padded base64"))?;
                self.string_item(BYTES, &bytes);
            }
            "$map" => self.items(MAP, b'[', b']', |reader| reader.pair(depth))?,
            _ => match &*self.string()? {
                "NaN" => self.float(f64::NAN),
                "inf" => self.float(f64::INFINITY),
                "-inf" => self.float(f64::NEG_INFINITY),
                _ => return Err(self.malformed("`$float` takes \"NaN\", \"inf\" or \"-inf\"")),
            },
        }
        if self.eat(b'}') {
            Ok(())
        } else {
            Err(self.malformed(&format!("`{key}` must be its object's only key")))
        }
    }

    fn pair(&mut self, depth: usize) -> Read {
        self.expect(b'[')?;
        let key = self.body.len();
        self.value(depth + 1)?;
        if &self.body[key..] == b"\x64$ref" {
            return Err(self.malformed("a vat cannot be given the key `$ref` as text"));
        }
        self.expect(b',')?;
        self.value(depth + 1)?;
        self.expect(b']')
    }

    fn reference(&mut self) -> Read {
        let Ref(token) = self.string()?.parse().map_err(|error: Error| self.malformed(&error.message))?;
        if self.refs.len() == MAX_REFS {
            return Err(
                self.fail(Code::TooLarge, &format!("the arguments hold more than {MAX_REFS} references"))
            );
        }
        self.head(MAP, 1);
        self.string_item(TEXT, REF_KEY.as_bytes());
        self.head(UNSIGNED, self.refs.len() as u64);
        self.refs.push(token);
        Ok(())
    }

    #[inline]
    fn string(&mut self) -> Read<Cow<'a, str>> {
        self.expect(b'"')?;
        let rest = &self.text[self.at..];
        let length = plain_run(&rest.as_bytes()[..rest.len().min(SHORT_STRING_BYTES)]);
        if rest.as_bytes().get(length) != Some(&b'"') {
            return self.long_string();
        }
        self.at += length + 1;
        Ok(Cow::Borrowed(&rest[..length]))
    }

    /// Or one with an escape. Its opening quote has been read.
    #[inline(never)]
    fn long_string(&mut self) -> Read<Cow<'a, str>> {
        let start = self.at;
        let mut escaped = false;
        loop {
            let rest = self.text.as_bytes().get(self.at..).unwrap_or_default();
            let run = &rest[..memchr::memchr2(b'"', b'\\', rest).unwrap_or(rest.len())];
            // A minimum is found many bytes at a time, which a search with an early exit is not.
            if run.iter().copied().fold(u8::MAX, u8::min) < 0x20 {
                return Err(self.malformed("a control character in a string must be escaped"));
            }
            self.at += run.len();
            match self.byte() {
                Some(b'"') => break,
                Some(b'\\') => (escaped, self.at) = (true, self.at + 2),
                _ => return Err(self.malformed("a string is not closed")),
            }
        }
        self.at += 1;
        if !escaped {
            return Ok(Cow::Borrowed(&self.text[start..self.at - 1]));
        }
        serde_json::from_str(&self.text[start - 1..self.at])
            .map(Cow::Owned)
            .map_err(|_| self.malformed("the string that ends here has a bad escape"))
    }

    fn digits(&mut self) -> Read {
        let start = self.at;
        while matches!(self.byte(), Some(b'0'..=b'9')) {
            self.at += 1;
        }
        if self.at == start { Err(self.malformed("expected a digit")) } else { Ok(()) }
    }

    fn skip_one_of(&mut self, bytes: &[u8]) -> bool {
        let found = self.byte().is_some_and(|byte| bytes.contains(&byte));
        self.at += usize::from(found);
        found
    }

    fn number(&mut self) -> Read {
        let start = self.at;
        let negative = self.skip_one_of(b"-");
        if !self.skip_one_of(b"0") {
            self.digits()?;
        }
        let whole_end = self.at;
        if self.skip_one_of(b".") {
            self.digits()?;
        }
        if self.skip_one_of(b"eE") {
            self.skip_one_of(b"+-");
            self.digits()?;
        }
        if self.at > whole_end {
            let number = self.text[start..self.at].parse().ok().filter(|number: &f64| number.is_finite());
            self.float(number.ok_or_else(|| self.malformed("the number is too large for a 64-bit float"))?);
            return Ok(());
        }
        let digits = &self.text[start + usize::from(negative)..self.at];
        let magnitude = digits.parse::<u64>().map(u128::from).or_else(|_| digits.parse()).ok();
        let magnitude = magnitude
            .filter(|&magnitude| !negative || magnitude <= i128::MIN.unsigned_abs())
            .ok_or_else(|| self.malformed("the integer does not fit in 128 bits"))?;
        let (major, number) =
            if negative && magnitude > 0 { (NEGATIVE, magnitude - 1) } else { (UNSIGNED, magnitude) };
        match u64::try_from(number) {
            Ok(number) => self.head(major, number),
            Err(_) => {
                self.head(TAG, u64::from(2 + major));
                self.string_item(BYTES, &number.to_be_bytes()[number.leading_zeros() as usize / 8..]);
            }
        }
        Ok(())
    }
}

#[inline]
fn write_head(out: &mut Vec<u8>, major: u8, number: u64) {
    let (info, width) = match number {
        0..24 => return out.push(major << 5 | number as u8),
        24..0x100 => (24, 1),
        0x100..0x1_0000 => (25, 2),
        0x1_0000..0x1_0000_0000 => (26, 4),
        _ => (27, 8),
    };
    out.push(major << 5 | info);
    out.extend_from_slice(&number.to_be_bytes()[8 - width..]);
}
