//! When two spellings are one alias. Each of `key`, `fold` and `skeleton` tells fewer apart than the one before.
//!
//! Banks store keys and skeletons, so a change to either needs a migration.

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use unicode_normalization::{UnicodeNormalization, char::decompose_canonical};
use unicode_script::{Script, UnicodeScript};

/// Such as a mark of direction, which comes along when a number is copied from an address book.
fn is_unseen(it: char) -> bool {
    const BLANK_BRAILLE: char = '\u{2800}';
    it == BLANK_BRAILLE
        || it.is_control() && !it.is_whitespace()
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

/// Whether they differ at most in how their letters are composed, and in what does not show.
pub fn are_one_key(one: &str, other: &str) -> bool {
    key(one).nfc().eq(key(other).nfc())
}

/// The same for keys that a reader could take for each other, such as `ann` with a Cyrillic `а`. The letters of one script are not
/// confused with each other, since its readers do tell `rn` from `m`.
pub fn skeleton(key: &str) -> String {
    let mut skeleton = String::new();
    for letter in fold(key).chars().filter(|it| !it.is_whitespace()) {
        if letter.is_ascii() || letter.script() == Script::Hangul {
            skeleton.push(letter);
        } else {
            decompose_canonical(letter, |part| skeleton += &twin(part).unwrap_or(part.into()));
        }
    }
    if skeleton.is_ascii() { skeleton } else { skeleton.nfc().collect() }
}

/// By Unicode's list of confusable characters, for the letter or else for its capital.
fn twin(letter: char) -> Option<String> {
    let listed = |text: String| String::from_iter(unicode_security::skeleton(&text));
    let is_ascii =
        |twin: &String| twin.bytes().all(|it| it.is_ascii_alphabetic() || it.is_ascii_punctuation());
    let is_foreign = |twin: &String| twin.chars().all(|it| !it.is_ascii() && it.script() != letter.script());
    // A script with no capitals has several plain strokes and rings, which the list calls `l` and `o`.
    let may_be_latin = letter.is_lowercase() || !letter.is_alphabetic();
    match letter {
        // Arabic and Persian keyboards give other codes for these.
        'ی' => Some('ي'.into()),
        'ک' => Some('ك'.into()),
        _ if letter.is_ascii() || letter.is_numeric() || letter.script() == Script::Inherited => None,
        _ => {
            let own = listed(letter.into());
            let both = [own.clone(), listed(letter.to_uppercase().collect())];
            let ascii = both.into_iter().find(is_ascii).filter(|_| may_be_latin);
            ascii.map(|it| it.to_ascii_lowercase()).or(Some(own).filter(is_foreign))
        }
    }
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
        let are_alike = |pair: &str| {
            let (one, other) = pair.split_once('/').unwrap();
            skeleton(&key(one)) == skeleton(&key(other))
        };
        let alike = "ann/\u{430}nn BOB/\u{412}\u{41e}\u{412} a-b/a\u{2010}b ß/SS zoë/zo\u{451} anaïs/ana\u{457}s \
            josé/jos\u{435}\u{301} ramón/ram\u{3cc}n عليرضا/علیرضا カナ/力ナ фото/\u{3c6}ото bob/bob\u{2800}";
        alike.split(' ').for_each(|pair| assert!(are_alike(pair), "{pair}"));
        let apart = "modern/modem user1/userl josé/jose б1/61 김/금 아까/악가 עידו/עידן ดำ/คำ майя/маия";
        apart.split(' ').for_each(|pair| assert!(!are_alike(pair), "{pair}"));
    }
}
