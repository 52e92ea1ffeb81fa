//! Bytes of any length at the end of a key. Most are IDs or numbers, which are kept in place and compared as words.

use std::{
    cmp::Ordering,
    hash::{Hash, Hasher},
    ops::Deref,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Key;

/// Room for a UUID as text, and the SDK's mark at its end.
const SHORT_BYTES: usize = 38;

/// Stored exactly as a byte string is.
#[derive(Clone, PartialEq, Eq, Debug)]
pub(crate) enum Tail {
    /// Padded with zeros.
    Short(u8, [u8; SHORT_BYTES]),
    Long(Box<[u8]>),
}

impl Tail {
    #[inline]
    pub fn from_slice(bytes: &[u8]) -> Self {
        let mut short = [0; SHORT_BYTES];
        let Some(room) = short.get_mut(..bytes.len()) else { return Self::Long(bytes.into()) };
        room.copy_from_slice(bytes);
        Self::Short(bytes.len() as u8, short)
    }
}

impl Default for Tail {
    fn default() -> Self {
        Self::from_slice(&[])
    }
}

impl Deref for Tail {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Short(len, bytes) => &bytes[..usize::from(*len)],
            Self::Long(bytes) => bytes,
        }
    }
}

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
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        if let Some((last, others)) = self.split_last() {
            state.write(others);
            state.write_u8(last / 8);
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

impl Serialize for Tail {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Tail {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(Self::from_slice)
    }
}
