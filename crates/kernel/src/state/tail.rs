//! Bytes of any length at the end of a key. Most are IDs or numbers, which are kept in place and compared as words.

use std::{
    cmp::Ordering,
    hash::{Hash, Hasher},
};

use super::{Key, small::Small};

/// It has room for a UUID as text, and the SDK's mark at its end.
pub(crate) type Tail = Small<38>;

impl Ord for Tail {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(other)
    }
}

impl PartialOrd for Tail {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Tail {
    #[inline(always)]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            // Numbers, and most other keys, fit in two words.
            Self::Short(len @ 1..=16, bytes) => {
                let words = u128::from_le_bytes(*bytes.first_chunk().expect("it has room for more"));
                state.write_u8(*len);
                state.write_u128(words & !(7 << (8 * (len - 1))));
            }
            Self::Short(len @ 17.., bytes) => {
                let mut words = [[0; 16]; 3];
                words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
                let mut words = words.map(u128::from_le_bytes);
                let last = usize::from(len - 1);
                for (nth, word) in words.iter_mut().enumerate() {
                    *word &= !((u128::from(nth == last / 16) * 7) << (8 * (last % 16)));
                }
                state.write_u128(words[0]);
                state.write_u128(words[1]);
                state.write_u64(words[2] as u64 | u64::from(*len) << 56);
            }
            _ if let Some((last, others)) = self.split_last() => {
                state.write(others);
                state.write_u8(last / 8);
            }
            _ => {}
        }
    }
}

impl Key for Tail {
    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self::from_slice(std::mem::take(bytes)))
    }

    /// Vats number most of what they append.
    #[inline]
    fn sibling(&self) -> u8 {
        self.last().map_or(0, |last| last % 8)
    }
}
