//! Settlement IDs of every shape. Any text of 1 to 128 bytes is one, and the vats store some shapes more tightly.

use std::collections::BTreeSet;

pub const MAX_BYTES: usize = 128;

fn uuid(digits: &str) -> String {
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

/// An ID for 32 random digits. Half are UUIDs in the usual form.
pub fn shaped(digits: &str) -> String {
    match digits.as_bytes()[30] {
        b'0' => uuid(digits).to_uppercase(),
        b'1' => uuid(digits).replacen('-', "_", 1),
        b'2' => digits[..16].to_owned(),
        b'3' => digits[..17].to_owned(),
        b'4' => format!("{digits:x>MAX_BYTES$}"),
        b'5' => format!("été {}", &digits[..30]),
        b'6' | b'7' => digits.to_owned(),
        _ => uuid(digits),
    }
}

/// IDs that differ as little as they can, in order, so that each one's neighbours are like it.
pub fn lookalikes() -> Vec<String> {
    let mut ids = BTreeSet::new();
    // The last is also the bytes of `abcdefghijklmnop`.
    for digits in ["0".repeat(32), "f".repeat(32), hex::encode("abcdefghijklmnop")] {
        let id = uuid(&digits);
        ids.extend([
            id.to_uppercase(),
            format!("{{{id}}}"),
            format!("{id} "),
            id[1..].to_owned(),
            digits,
            id,
        ]);
    }
    let id = uuid("0123456789abcdef0f1e2d3c4b5a6978");
    for place in 0..id.len() {
        // Digits, and their neighbours in ASCII.
        let others = ["/", "0", "9", ":", "`", "a", "f", "g", "A", "F", "-", "\0"];
        ids.extend(others.map(|other| format!("{}{other}{}", &id[..place], &id[place + 1..])));
    }
    ids.extend([id.replacen("01", "é", 1), id.replacen("978", "€", 1), id.replacen("89ab", "💶", 1)]);
    for length in [1, 7, 8, 9, 15, 16, 17, 35, 36, 37, MAX_BYTES - 1, MAX_BYTES] {
        let head = "a".repeat(length - 1);
        ids.extend(["a", "b", "\0"].map(|last| format!("{head}{last}")));
        ids.insert("\0".repeat(length));
    }
    let odd =
        ["abcdefghijklmnop", "é", "e\u{301}", "É", " ", "\"\\\n", "$ref", "null", "1", "01", "請求書-17"];
    ids.extend(odd.map(str::to_owned));
    ids.extend([8, 9, 18, MAX_BYTES / 2].map(|count| "é".repeat(count)));
    ids.into_iter().collect()
}
