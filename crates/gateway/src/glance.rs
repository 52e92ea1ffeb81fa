//! Reads a stream's line as the libraries write it, without a parser: no spaces or escapes, `id` and `op` first, and `args` last.
//!
//! That is enough to refuse it, and most often to make its request, with one pass over its arguments. Any other line is parsed.

use vatkeep_api::{Ref, transcode::plain_run};
use vatkeep_kernel::Request;

use crate::{admission::Ask, answer::Asked, requests};

const LOOK_UP: &str = r#","op":"outcome","#;
const KEY: &str = r#","key":""#;

/// The `id` that a line begins with, and the rest.
fn split_id(line: &[u8]) -> Option<(u64, &[u8])> {
    let rest = line.strip_prefix(br#"{"id":"#)?;
    let (digits, rest) = rest.split_at(rest.iter().take_while(|byte| byte.is_ascii_digit()).count());
    let add = |id: u64, digit: &u8| id.checked_mul(10)?.checked_add((digit - b'0').into());
    let is_plain = matches!(digits, [_] | [b'1'..=b'9', ..]);
    Some((digits.iter().try_fold(0, add).filter(|_| is_plain)?, rest))
}

/// Knows lines that ask for the same as one that was glanced at, by how they go on after their `id`. That is cheaper still.
#[derive(Default)]
pub(crate) struct Alike {
    asked: Option<Asked>,
    start: Vec<u8>,
}

impl Alike {
    pub fn remember(&mut self, line: &str, Glance { ask, .. }: &Glance<'_>) {
        let rest = split_id(line.as_bytes()).map_or("", |(_, rest)| &line[line.len() - rest.len()..]);
        let start = match ask.asked {
            Asked::KeyLookUp => Some(LOOK_UP),
            _ => rest.find(KEY).map(|at| &rest[..at + KEY.len()]).filter(|it| it.contains(r#","method":""#)),
        };
        self.asked = start.and(Some(ask.asked));
        start.unwrap_or_default().as_bytes().clone_into(&mut self.start);
    }

    pub fn forget(&mut self) {
        self.asked = None;
    }

    pub fn find(&self, line: &[u8]) -> Option<(u64, Ask<'static>)> {
        let ask = Ask { asked: self.asked?, method: &[], bytes: line.len() };
        split_id(line).filter(|(_, rest)| rest.starts_with(&self.start)).map(|(id, _)| (id, ask))
    }
}

/// A keyed call, or a look-up.
pub(crate) struct Glance<'a> {
    pub id: u64,
    pub ask: Ask<'a>,
    /// A call's target, method, key and arguments, if it has no other field.
    whole: Option<[&'a str; 4]>,
}

impl<'a> Glance<'a> {
    pub fn at(line: &'a str) -> Option<Self> {
        let ((id, rest), bytes) = (split_id(line.as_bytes())?, line.len());
        let rest = &line[bytes - rest.len()..];
        if rest.starts_with(LOOK_UP) {
            return Some(Self { id, ask: Ask { asked: Asked::KeyLookUp, method: &[], bytes }, whole: None });
        }
        let mut rest = rest.strip_prefix(r#","op":"call""#)?;
        let (mut target, mut method, mut key) = (None, None, None);
        while let Some((field, text)) = (rest.strip_prefix(r#","ref":""#).map(|text| (&mut target, text)))
            .or_else(|| rest.strip_prefix(r#","method":""#).map(|text| (&mut method, text)))
            .or_else(|| rest.strip_prefix(KEY).map(|text| (&mut key, text)))
        {
            let (value, after) = text.split_at(plain_run(text.as_bytes()));
            rest = after.strip_prefix('"').filter(|_| field.replace(value).is_none())?;
        }
        let (method, key) = method.zip(key)?;
        let args = rest.strip_prefix(r#","args":"#).and_then(|rest| rest.strip_suffix('}'));
        let whole = target
            .zip(args.filter(|args| args.starts_with('[')))
            .map(|(target, args)| [target, method, key, args]);
        Some(Self { id, ask: Ask { asked: Asked::KeyedCall, method: method.as_bytes(), bytes }, whole })
    }

    /// With `None`, only the parser can say what the line is, or what is wrong with it.
    pub fn request(&self) -> Option<Request> {
        let [target, method, key, args] = self.whole?;
        let Ref(target) = target.parse().ok()?;
        requests::call(target, method, args, Some(key), false).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_alike_only_if_it_has_a_key_and_the_same_method() {
        let line = |id, fields: &str| format!(r#"{{"id":{id},"op":"call",{fields},"args":[]}}"#);
        let finds = |first: &str, next: &str| {
            let (first, mut alike) = (line(1, first), Alike::default());
            alike.remember(&first, &Glance::at(&first).unwrap());
            alike.find(line(20, next).as_bytes()).map(|(id, _)| id)
        };
        assert_eq!(finds(r#""method":"m","key":"a""#, r#""method":"m","key":"b""#), Some(20));
        assert_eq!(finds(r#""method":"m","key":"a""#, r#""method":"mm","key":"b""#), None);
        assert_eq!(finds(r#""method":"m","key":"a""#, r#""method":"m""#), None);
        assert_eq!(finds(r#""key":"a","method":"m""#, r#""key":"b","method":"n""#), None);
    }

    #[test]
    fn whatever_a_glance_makes_of_a_line_the_parser_makes_too() {
        let line = format!(
            r#"{{"id":10,"op":"call","ref":"{}","method":"m","key":"k","args":[1,"é"]}}"#,
            "a".repeat(32)
        );
        let inserts = [
            "",
            "0",
            " ",
            "\"",
            "\\",
            "\\n",
            "\u{1}",
            "}",
            "]",
            r#","key":"j""#,
            r#","age_ms":1"#,
            r#","args":[]"#,
        ];
        let mut made = 0;
        for (at, next) in line.char_indices() {
            for (insert, rest) in inserts.iter().flat_map(|it| [(it, at), (it, at + next.len_utf8())]) {
                let changed = [&line[..at], insert, &line[rest..]].concat();
                let Some((id, quick)) = Glance::at(&changed).and_then(|it| Some((it.id, it.request()?)))
                else {
                    continue;
                };
                let parsed = serde_json::from_str(&changed).unwrap();
                let slow = requests::of_line(requests::target_of(&parsed).unwrap(), &parsed, false).unwrap();
                assert_eq!((id, format!("{quick:?}"), None), (parsed.id, format!("{slow:?}"), parsed.age_ms));
                made += 1;
            }
        }
        assert!(made > 100, "{made}");
    }
}
