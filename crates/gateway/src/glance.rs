//! Reads a stream's line as the libraries write it, without a parser: no spaces or escapes, `id` and `op` first, and `args` last.
//!
//! That is enough to refuse it, and most often to make its request, with one pass over its arguments. Any other line is parsed.

use vatkeep_api::{Ref, transcode::plain_run};
use vatkeep_kernel::Request;

use crate::{admission::Ask, answer::Asked, requests};

/// A keyed call, or a look-up.
pub(crate) struct Glance<'a> {
    pub id: u64,
    pub ask: Ask<'a>,
    /// A call's target, method, key and arguments, if it has no other field.
    whole: Option<[&'a str; 4]>,
}

impl<'a> Glance<'a> {
    pub fn at(line: &'a str) -> Option<Self> {
        let rest = line.strip_prefix(r#"{"id":"#)?;
        let (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
        let (id, bytes) =
            (digits.parse().ok().filter(|_| !digits.starts_with('0') || digits == "0")?, line.len());
        if rest.starts_with(r#","op":"outcome","#) {
            return Some(Self { id, ask: Ask { asked: Asked::KeyLookUp, method: &[], bytes }, whole: None });
        }
        let mut rest = rest.strip_prefix(r#","op":"call""#)?;
        let (mut target, mut method, mut key) = (None, None, None);
        while let Some((field, text)) = (rest.strip_prefix(r#","ref":""#).map(|text| (&mut target, text)))
            .or_else(|| rest.strip_prefix(r#","method":""#).map(|text| (&mut method, text)))
            .or_else(|| rest.strip_prefix(r#","key":""#).map(|text| (&mut key, text)))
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
