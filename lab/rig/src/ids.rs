//! Settlement IDs and idempotency keys: random UUIDs, as most users have, which land all over a store's keys.
//!
//! The first half of each is a hash of the seed and a number. The second is that number, masked by a hash of the
//! first. So no two are equal, and an ID in a vat's records leads back to its operation with no table.

use std::time::UNIX_EPOCH;

use siphasher::sip::SipHasher13;
use uuid::{Builder, Uuid};

/// The two bits above these are the UUID's variant.
const NUMBER_BITS: u64 = u64::MAX >> 2;

#[derive(Clone, Copy, Debug)]
pub struct Ids {
    pub seed: u64,
}

impl Ids {
    pub fn id(self, number: u64) -> String {
        self.uuid(number).to_string()
    }

    /// A version 7 UUID of this moment.
    pub fn dated(self, number: u64) -> String {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let random = self.uuid(number).into_bytes();
        let random = random.last_chunk().expect("a UUID has 16 bytes");
        Builder::from_unix_timestamp_millis(now_ms, random).into_uuid().to_string()
    }

    /// `None` unless [`Ids::id`] gives exactly this text.
    pub fn number(self, id: &str) -> Option<u64> {
        let (first, second) = Uuid::try_parse(id).ok()?.as_u64_pair();
        let number = (second ^ self.hash(1, first)) & NUMBER_BITS;
        (self.uuid(number).hyphenated().encode_lower(&mut Uuid::encode_buffer()) == id).then_some(number)
    }

    fn uuid(self, number: u64) -> Uuid {
        let version_4 = |first, second| {
            Builder::from_random_bytes(Uuid::from_u64_pair(first, second).into_bytes()).into_uuid()
        };
        let (first, _) = version_4(self.hash(0, number), 0).as_u64_pair();
        version_4(first, number ^ self.hash(1, first))
    }

    fn hash(self, half: u64, value: u64) -> u64 {
        SipHasher13::new_with_keys(self.seed, half).hash(&value.to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_version_4_uuids_in_no_order_that_lead_back_to_their_numbers() {
        let (ours, other) = (Ids { seed: 1 }, Ids { seed: 2 });
        let ids: Vec<String> = (0..10_000).map(|number| ours.id(number)).collect();
        for (number, id) in (0..).zip(&ids) {
            assert_eq!(Uuid::parse_str(id).unwrap().get_version_num(), 4);
            assert_eq!((ours.number(id), other.number(id)), (Some(number), None));
        }
        let rising = ids.windows(2).filter(|pair| pair[0] < pair[1]).count();
        assert!((4800..5200).contains(&rising), "{rising}");
        assert_eq!(ours.number("0000000007"), None);
    }
}
