//! The spellings of an idempotency key.

use std::borrow::Cow;

/// The key that a spelling stands for. The IETF's `Idempotency-Key` header puts it in quotes, with `\` before a quote or
/// a backslash. That form means the same by every route, so that a client may look up whichever it has saved.
pub fn plain_key(spelling: &str) -> Cow<'_, str> {
    let mut key = Cow::Borrowed(spelling);
    while let Some(inner) = unquote(&key).or_else(|| unfold(&key)) {
        key = inner.into();
    }
    key
}

/// A header that is set twice reaches us as one, if a library or a proxy has joined its values.
fn unfold(text: &str) -> Option<String> {
    // Searching for two characters costs many times as much, and each request's key is read several times.
    let (first, rest) = text.contains(',').then(|| text.split_once(", "))??;
    (!first.is_empty() && rest.split(", ").all(|other| other == first)).then(|| first.to_owned())
}

fn unquote(text: &str) -> Option<String> {
    let mut rest = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut inner = String::new();
    while let Some(next) = rest.next() {
        inner.push(match next {
            '"' => return None,
            '\\' => rest.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            _ => next,
        });
    }
    Some(inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_the_same_in_quotes() {
        for key in ["k", "a b", "é", r#"say "hi""#, r"a\b", r#"""#, r#""a"b""#, r#""a\""#, r#""a\b""#] {
            assert_eq!(plain_key(key), key);
            assert_eq!(plain_key(&format!("{key:?}")), key);
            assert_eq!(plain_key(&format!("{:?}", format!("{key:?}"))), key);
        }
    }

    #[test]
    fn a_key_is_the_same_when_its_header_was_set_twice() {
        for spelling in ["k, k", "k, k, k", r#""k", "k""#] {
            assert_eq!(plain_key(spelling), "k");
        }
        for key in ["k, j", "k, k, j", "1,1", ", "] {
            assert_eq!(plain_key(key), key);
        }
    }
}
