//! The spellings of an idempotency key.

use std::borrow::Cow;

/// The key that a spelling stands for. The IETF's `Idempotency-Key` header puts it in quotes, with `\` before a quote or
/// a backslash. That form means the same by every route, so that a client may look up whichever it has saved.
#[inline]
pub fn plain_key(spelling: &str) -> Cow<'_, str> {
    let mut key = Cow::Borrowed(spelling);
    while key.starts_with('"')
        && let Some(inner) = unquote(&key)
    {
        key = inner.into();
    }
    key
}

/// Whether a header's value is surely one key. A proxy joins a header that was set twice with a comma, and the IETF's form
/// may have parameters after its quotes.
pub fn is_one_key(header: &str) -> bool {
    let has_parameter = header.starts_with('"') && header.contains("\";");
    !(header.contains(',') || has_parameter) || unquote(header).is_some()
}

/// The `k` of `k, k`, as which version 0.6 stored that key.
#[inline]
pub fn folded_key(key: &str) -> Option<&str> {
    // Searching for two characters costs many times as much.
    let (first, rest) = key.contains(',').then(|| key.split_once(", "))??;
    (!first.is_empty() && rest.split(", ").all(|other| other == first)).then_some(first)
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
    fn a_comma_is_part_of_its_key() {
        for key in ["k, k", "k, k, k", r#""k", "k""#, "k, j", "k, k, j", "1,1", ", "] {
            assert_eq!(plain_key(key), key);
            assert!(!is_one_key(key) && is_one_key(&format!("{key:?}")), "{key}");
        }
    }
}
