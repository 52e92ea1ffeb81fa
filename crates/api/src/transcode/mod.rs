//! JSON to CBOR and back, in one pass and with no tree between them.
//!
//! Integers keep every digit, from -2^127 to 2^128 - 1. Four one-entry objects stand for what JSON lacks:
//! `$ref`, `$bytes`, `$map` (pairs, for keys that are not text) and `$float` (`NaN`, `inf`, `-inf`). A vat's own
//! key that looks like one of these, with any number of dollar signs, has one more in JSON, so text stays text.
//! Neither direction trusts its input, and work is bounded by size times depth.

mod from_json;
mod to_json;

pub use from_json::arguments;
pub use to_json::{to_json, write_json};

const UNSIGNED: u8 = 0;
const NEGATIVE: u8 = 1;
const BYTES: u8 = 2;
const TEXT: u8 = 3;
const ARRAY: u8 = 4;
const MAP: u8 = 5;
const TAG: u8 = 6;
const SIMPLE: u8 = 7;

/// How many bytes come before the first that a JSON string cannot have as it is: a quote, a backslash or a control character.
#[inline]
pub fn plain_run(text: &[u8]) -> usize {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    // Each byte's top bit is set if it is below `bound`. That is exact up to the first such byte.
    let below = |word: u64, bound: u8| word.wrapping_sub(ONES * u64::from(bound)) & !word & (ONES << 7);
    let (words, rest) = text.as_chunks();
    for (nth, word) in words.iter().map(|word| u64::from_le_bytes(*word)).enumerate() {
        let is = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        if let stops @ 1.. = below(word, b' ') | is(b'"') | is(b'\\') {
            return 8 * nth + stops.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().take_while(|byte| !matches!(byte, ..b' ' | b'"' | b'\\')).count()
}

/// Whether a key is one or more dollar signs and then the name of a special form.
#[inline]
pub(crate) fn looks_special(key: &str) -> bool {
    key.starts_with('$') && matches!(key.trim_start_matches('$'), "ref" | "bytes" | "map" | "float")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_plain_run_ends_at_just_the_bytes_that_need_an_escape() {
        for (filler, place, byte) in
            (0..=255u8).flat_map(|byte| (0..19).map(move |place| (b"a!#]\x80"[place % 5], place, byte)))
        {
            let mut text = [filler; 19];
            text[place] = byte;
            let is_stop = byte < b' ' || b"\"\\".contains(&byte);
            assert_eq!(super::plain_run(&text), if is_stop { place } else { 19 });
        }
    }
}
