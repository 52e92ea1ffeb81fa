//! A settlement's ID as rows keep it, and the key under which it is remembered for ever.
//!
//! IDs are text, and most are UUIDs. One in the usual form, lower case with hyphens, is kept as its 16 bytes, which
//! takes a third off a row. Both forms, and the keys, are stored, so none of this may ever change.

use std::{fmt, hash::Hasher};

use base64::prelude::*;
use siphasher::sip128::{Hasher128, SipHasher13};
use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, Serialize, Serializer, de},
};

use crate::Side;

const MAX_BYTES: usize = 128;

/// A deal's ID ends in this and then its secret.
const DEAL: &str = "~deal~";
const SECRET_DIGITS: usize = 11;

/// In a [deal's ID](deal_id), a digest follows this.
const LOCKED_DEAL: &str = "~deal~.";

/// A settlement ID that an escrow takes only with this `secret` as its note, so that no other client can ever use it. A paying
/// account's ledger leaves the digest out of its key, so that account pays a name once, with whatever secrets it comes.
pub fn deal_id(name: &str, secret: &[u8]) -> String {
    let digest = BASE64_URL_SAFE.encode(blake3::hash(&crate::packing::pack(&(name, secret))).as_bytes());
    format!("{name}{LOCKED_DEAL}{}", &digest[..SECRET_DIGITS - 1])
}

/// The name in an ID of the form that [`deal_id`] gives.
pub(crate) fn locked_deal_name(id: &str) -> Option<&str> {
    id.get(..id.len().checked_sub(SECRET_DIGITS - 1)?)?.strip_suffix(LOCKED_DEAL)
}

/// The name in a deal's ID, of either form.
pub fn deal_name(id: &str) -> Option<&str> {
    earlier_deal_name(id).or_else(|| id.rsplit_once(DEAL).map(|(name, _)| name))
}

/// The deal's name, if this ID ends as arbiters' did before version 0.6: in a hyphen and 16 hex digits.
pub fn earlier_deal_name(id: &str) -> Option<&str> {
    let (name, digits) = id.rsplit_once('-')?;
    (digits.len() == 16 && u64::from_str_radix(digits, 16).is_ok()).then_some(name)
}

#[derive(Clone, PartialEq)]
pub enum Id {
    Uuid([u8; 16]),
    Text(String),
}

/// Its form where it is [packed](crate::packing).
#[derive(Serialize, Deserialize)]
#[serde(remote = "Id")]
pub(crate) enum Packed {
    Uuid(#[serde(with = "serde_bytes")] [u8; 16]),
    Text(String),
}

/// No version 7 UUID was made before 2020, so one that says so has random digits.
const EARLIEST_DATE: Time = Time(1_577_836_800_000);

/// It begins as the ID does, so IDs that come in order stay together on disk. The last number tells three kinds apart:
///
/// | ID | Key |
/// |---|---|
/// | A UUID | Its 16 bytes, and 0 |
/// | Text of up to 16 bytes | Those, padded with zeros, and one more than their count |
/// | Longer text | Its first 8 bytes, and a set bit among 87 of a digest that only the vat can compute |
pub(crate) type IdKey = (u64, u64, u32);

pub(crate) fn check_id(id: &str) -> Result<()> {
    ensure!((1..=MAX_BYTES).contains(&id.len()), "a settlement's ID must be 1 to {MAX_BYTES} bytes");
    Ok(())
}

/// Where each half of each eight digits of a UUID begins. The rest is hyphens.
const GROUPS: [[usize; 2]; 4] = [[0, 4], [9, 14], [19, 24], [28, 32]];
/// Multiplies a byte into all eight of a word, so that eight digits are converted at once.
const EACH: u64 = u64::MAX / 255;

/// The lower-case digit for each byte's value.
fn to_digits(values: u64) -> u64 {
    let letters = values.wrapping_add(6 * EACH) >> 4 & EACH;
    values.wrapping_add(u64::from(b'0') * EACH).wrapping_add(letters.wrapping_mul(u64::from(b'a' - b'9' - 1)))
}

fn from_hex(digits: [u8; 8]) -> Option<[u8; 4]> {
    let digits = u64::from_le_bytes(digits);
    let values = (digits & (15 * EACH)).wrapping_add((digits >> 6 & EACH).wrapping_mul(9));
    let pairs = (values << 4 | values >> 8) & 0x00ff_00ff_00ff_00ff;
    let halves = (pairs | pairs >> 8) & 0x0000_ffff_0000_ffff;
    let is_hex = values & (16 * EACH) == 0 && to_digits(values) == digits;
    is_hex.then(|| ((halves | halves >> 16) as u32).to_le_bytes())
}

fn to_hex(bytes: [u8; 4]) -> [u8; 8] {
    let whole = u64::from(u32::from_le_bytes(bytes));
    let halves = (whole | whole << 16) & 0x0000_ffff_0000_ffff;
    let pairs = (halves | halves << 8) & 0x00ff_00ff_00ff_00ff;
    to_digits((pairs >> 4 | pairs << 8) & (15 * EACH)).to_le_bytes()
}

fn parse_uuid(text: &[u8; 36]) -> Option<[u8; 16]> {
    if [8, 13, 18, 23].iter().any(|&place| text[place] != b'-') {
        return None;
    }
    let mut bytes = [[0; 4]; 4];
    for (to, [first, second]) in bytes.iter_mut().zip(GROUPS) {
        let mut digits = [0; 8];
        digits[..4].copy_from_slice(&text[first..][..4]);
        digits[4..].copy_from_slice(&text[second..][..4]);
        *to = from_hex(digits)?;
    }
    bytes.as_flattened().try_into().ok()
}

fn show_uuid(bytes: [u8; 16]) -> String {
    let mut text = vec![b'-'; 36];
    for (from, [first, second]) in bytes.as_chunks().0.iter().zip(GROUPS) {
        let digits = to_hex(*from);
        text[first..][..4].copy_from_slice(&digits[..4]);
        text[second..][..4].copy_from_slice(&digits[4..]);
    }
    String::from_utf8(text).expect("digits and hyphens are text")
}

impl Id {
    pub fn of(text: &str) -> Self {
        let uuid = text.as_bytes().try_into().ok().and_then(parse_uuid);
        uuid.map_or_else(|| Self::Text(text.to_owned()), Self::Uuid)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Uuid(bytes) => bytes,
            Self::Text(text) => text.as_bytes(),
        }
    }

    /// The time in a version 7 UUID, or in one that the ID begins with.
    pub(crate) fn date(&self) -> Option<Time> {
        let bytes = match self {
            Self::Uuid(bytes) => *bytes,
            Self::Text(text) => {
                parse_uuid(&text.as_bytes().first_chunk::<36>()?.map(|it| it.to_ascii_lowercase()))?
            }
        };
        let date = Time((u128::from_be_bytes(bytes) >> 80) as u64);
        (bytes[6] >> 4 == 7 && bytes[8] >> 6 == 2 && date >= EARLIEST_DATE).then_some(date)
    }

    /// The date of a request's own ID, if this is `request~BANK~` and that. Only its payer's bank refuses it for its age.
    pub(crate) fn date_as_request(&self) -> Option<Time> {
        let Self::Text(text) = self else { return None };
        Self::of(text.strip_prefix("request~")?.split_once('~')?.1).date()
    }

    /// A file's ID and a place in it, if this has the form of an item's.
    pub(crate) fn as_item(&self) -> Option<(&str, u32)> {
        let Self::Text(text) = self else { return None };
        let (file, digits) = text.rsplit_once('/')?;
        Some((file, digits.parse().ok().filter(|place: &u32| place.to_string() == digits)?))
    }

    /// An ID of the same deal, if this has the form that arbiters gave them before version 0.6.
    pub(crate) fn as_earlier_deal(&self) -> Option<Self> {
        let Self::Text(text) = self else { return None };
        earlier_deal_name(text).map(|name| Self::Text(deal_id(name, &[])))
    }

    pub(crate) fn key(&self, salt: u64) -> IdKey {
        match self {
            Self::Uuid(bytes) => whole_key(*bytes, 0),
            Self::Text(text) => text_key(text.as_bytes(), salt),
        }
    }

    /// The same, and with a `payer` apart from every other account's. No text has the byte that ends the ID.
    pub(crate) fn key_of(&self, payer: Option<&Side>, salt: u64) -> IdKey {
        let Some(Side { ledger, account }) = payer else { return self.key(salt) };
        let (id, account) = (self.to_string(), u128::from(*account).to_be_bytes());
        text_key(&[id.as_bytes(), &[0xff], &account, ledger.as_bytes()].concat(), salt)
    }

    /// As `key`, but for all the IDs of one [deal](deal_id).
    pub(crate) fn payers_key(&self, salt: u64) -> IdKey {
        if let Self::Text(text) = self
            && let Some((open, _)) = text.as_bytes().split_last_chunk::<SECRET_DIGITS>()
            && open.ends_with(DEAL.as_bytes())
        {
            return text_key(open, salt);
        }
        self.key(salt)
    }
}

fn whole_key(bytes: [u8; 16], kind: u32) -> IdKey {
    let number = u128::from_be_bytes(bytes);
    ((number >> 64) as u64, number as u64, kind)
}

fn text_key(text: &[u8], salt: u64) -> IdKey {
    if let Some(head) = text.first_chunk().filter(|_| text.len() > 16) {
        let mut hasher = SipHasher13::new_with_keys(salt, 0);
        hasher.write(text);
        let digest = hasher.finish128();
        return (u64::from_be_bytes(*head), digest.h1, (digest.h2 >> 40) as u32 | 1 << 23);
    }
    let mut padded = [0; 16];
    padded[..text.len()].copy_from_slice(text);
    whole_key(padded, text.len() as u32 + 1)
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        match id {
            Id::Uuid(bytes) => show_uuid(bytes),
            Id::Text(text) => text,
        }
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from(self.clone()))
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Uuid(bytes) => to.serialize_bytes(bytes),
            Self::Text(text) => to.serialize_str(text),
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Either;
        impl de::Visitor<'_> for Either {
            type Value = Id;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an ID")
            }

            /// Version 0.3 kept a UUID as text too.
            fn visit_str<E>(self, text: &str) -> Result<Id, E> {
                Ok(Id::of(text))
            }

            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Id, E> {
                bytes.try_into().map(Id::Uuid).map_err(|_| E::invalid_length(bytes.len(), &self))
            }
        }
        from.deserialize_any(Either)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use vatkeep_sdk::cbor;

    use super::*;

    const UUID: &str = "01234567-89ab-cdef-0f1e-2d3c4b5a6978";

    /// Every ASCII text that is one byte from a UUID, and some of every length.
    fn texts() -> BTreeSet<String> {
        let changed = |place: usize| {
            (0..128).map(move |to| format!("{}{}{}", &UUID[..place], char::from(to), &UUID[place + 1..]))
        };
        let repeated = (0..40).flat_map(|count| ["\0", "a", "é"].map(|letter| letter.repeat(count)));
        let odd = [
            UUID.to_uppercase(),
            UUID.replacen("01", "é", 1),
            "00000000-0000-0000-0000-000000000000".to_owned(),
        ];
        (0..36).flat_map(changed).chain(repeated).chain(odd).collect()
    }

    #[test]
    fn an_id_is_stored_and_shown_exactly_and_shares_its_key_with_no_other() {
        let (mut keys, mut uuids) = (BTreeSet::new(), 0);
        for text in texts() {
            let id = Id::of(&text);
            uuids += usize::from(matches!(id, Id::Uuid(_)));
            assert!(keys.insert(id.key(7)), "{text}");
            for stored in [cbor::encode(&id), cbor::encode(&text)] {
                let read: Id = cbor::decode(stored.as_value()).unwrap();
                assert_eq!((read.key(7), String::from(read)), (id.key(7), text.clone()));
            }
        }
        assert_eq!(uuids, 32 * 15 + 2);
    }

    #[test]
    fn the_stored_forms_stay_as_they_are() {
        assert_eq!(cbor::encode(&Id::of(UUID)).body[..3], [0x50, 0x01, 0x23]);
        assert_eq!(Id::of(UUID).key(7), (0x0123_4567_89ab_cdef, 0x0f1e_2d3c_4b5a_6978, 0));
        assert_eq!(Id::of("invoice-17").key(7), (u64::from_be_bytes(*b"invoice-"), 0x3137 << 48, 11));
        assert_eq!(
            Id::of("invoice-17-of-the-year").key(7),
            (u64::from_be_bytes(*b"invoice-"), 3_524_080_522_344_533_355, 11_442_346)
        );
    }
}
