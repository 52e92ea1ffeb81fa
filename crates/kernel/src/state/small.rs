//! Bytes that are usually few, kept inside their row. An allocation costs a cache miss when it is made and another
//! each time that it is read.

use std::{ops::Deref, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A program's value.
pub(crate) type Body = Small<70>;

/// Stored exactly as a byte string is.
#[derive(Clone, PartialEq, Eq, Debug)]
pub(crate) enum Small<const N: usize> {
    /// Padded with zeros.
    Short(u8, [u8; N]),
    Long(Arc<[u8]>),
}

impl<const N: usize> Small<N> {
    #[inline]
    pub fn from_slice(bytes: &[u8]) -> Self {
        let mut short = [0; N];
        let Some(room) = short.get_mut(..bytes.len()) else { return Self::Long(bytes.into()) };
        room.copy_from_slice(bytes);
        Self::Short(bytes.len() as u8, short)
    }

    #[inline]
    pub fn is_spilled(&self) -> bool {
        matches!(self, Self::Long(_))
    }
}

impl<const N: usize> Default for Small<N> {
    #[inline]
    fn default() -> Self {
        Self::Short(0, [0; N])
    }
}

impl<const N: usize> From<&[u8]> for Small<N> {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self::from_slice(bytes)
    }
}

impl<const N: usize> From<Vec<u8>> for Small<N> {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_slice(&bytes)
    }
}

impl<const N: usize> Deref for Small<N> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Short(len, bytes) => &bytes[..usize::from(*len)],
            Self::Long(bytes) => bytes,
        }
    }
}

impl<const N: usize> Serialize for Small<N> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Small<N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(Self::from_slice)
    }
}
