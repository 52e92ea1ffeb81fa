//! Bytes that are usually few, kept inside their row. An allocation costs a cache miss when it is made and another
//! each time that it is read.

use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Stored exactly as a byte string is.
#[derive(PartialEq, Eq, Debug, Default)]
pub(crate) struct Body(SmallVec<[u8; 56]>);

impl Body {
    #[inline]
    pub fn is_spilled(&self) -> bool {
        self.0.spilled()
    }
}

impl Clone for Body {
    #[inline]
    fn clone(&self) -> Self {
        self[..].into()
    }
}

impl From<&[u8]> for Body {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Self(SmallVec::from_vec(bytes))
    }
}

impl Deref for Body {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Body {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(Self::from)
    }
}
