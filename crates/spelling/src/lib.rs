//! When two spellings are one alias. Each of these three tells fewer apart than the one before.
//!
//! Banks store keys and skeletons, so a change to either needs a migration.

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use unicode_normalization::UnicodeNormalization;

/// Such as a mark of direction, which comes along when a number is copied from an address book.
fn is_unseen(it: char) -> bool {
    it.is_control() && !it.is_whitespace()
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(it)
}

/// People type an account number in groups, and an address in either case.
pub fn key(alias: &str) -> String {
    if alias.bytes().all(|it| it.is_ascii_graphic()) {
        return alias.to_ascii_lowercase();
    }
    String::from_iter(alias.chars().filter(|it| !it.is_whitespace() && !is_unseen(*it))).to_lowercase()
}

/// The same however it is cased or composed. Capitals lose what tells `ß` from `ss`, and Turkish `ı` and `İ` from `i`.
pub fn fold(text: &str) -> String {
    if text.bytes().all(|it| it.is_ascii_graphic() || it == b' ') {
        return text.to_ascii_lowercase();
    }
    let seen = String::from_iter(text.nfkd().filter(|it| !is_unseen(*it)));
    let capitals = seen.to_lowercase().to_uppercase().replace("I\u{307}", "I");
    capitals.chars().flat_map(char::to_lowercase).nfkc().collect()
}

/// The same for keys that a reader could take for each other, such as `ann` with a Cyrillic `а`. ASCII is never confused with
/// itself, since people do tell `rn` from `m`.
pub fn skeleton(key: &str) -> String {
    let mut skeleton = String::new();
    for letter in fold(key).chars().filter(|it| !it.is_whitespace()) {
        match (!letter.is_ascii()).then(|| ascii_twin(letter)).flatten() {
            Some(twin) => skeleton += &twin,
            None => skeleton.push(letter),
        }
    }
    skeleton
}

/// By Unicode's list of confusable characters, for the letter or else for its capital.
fn ascii_twin(letter: char) -> Option<String> {
    let twin = |text: String| {
        let twin = String::from_iter(unicode_security::skeleton(&text));
        twin.bytes()
            .all(|it| it.is_ascii_alphabetic() || it.is_ascii_punctuation())
            .then(|| twin.to_ascii_lowercase())
    };
    twin(letter.into()).or_else(|| twin(letter.to_uppercase().collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_does_not_show_does_not_count() {
        for mark in
            "\u{ad}\u{34f}\u{200b}\u{200d}\u{202a}\u{2060}\u{3164}\u{fe0f}\u{feff}\u{e0041}\u{7f}".chars()
        {
            assert_eq!(key(&format!("{mark}+44 77{mark}00")), "+447700", "{mark:?}");
            assert_eq!(fold(&format!("Jose{mark}\u{301}")), "josé", "{mark:?}");
        }
    }

    #[test]
    fn only_look_alikes_have_one_skeleton() {
        let are_alike = |(one, other)| skeleton(&key(one)) == skeleton(&key(other));
        for pair in
            [("ann", "\u{430}nn"), ("BOB", "\u{412}\u{41e}\u{412}"), ("a-b", "a\u{2010}b"), ("ß", "SS")]
        {
            assert!(are_alike(pair), "{pair:?}");
        }
        for pair in [("modern", "modem"), ("user1", "userl"), ("josé", "jose"), ("б1", "61"), ("김", "금")]
        {
            assert!(!are_alike(pair), "{pair:?}");
        }
    }
}
