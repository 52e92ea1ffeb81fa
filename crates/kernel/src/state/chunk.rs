//! A row of an outbox.

use std::fmt;

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use smallvec::SmallVec;
use vatkeep_abi::Moment;

/// It is stored as a zero, then its fields. Formats 1 and 2 have only `count`, which is never zero, and `entries`.
#[derive(Clone, Debug)]
pub(crate) struct Chunk {
    pub count: u32,
    pub entries: Bytes,
    pub made: Moment,
    /// The place of each call that has an expiry, in order, and how many milliseconds after `made` that is.
    pub expiries: SmallVec<[(u32, u32); 2]>,
}

impl Serialize for Chunk {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (0u32, (self.count, &self.entries, self.made, &self.expiries)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Chunk {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, EitherFormat)
    }
}

struct EitherFormat;

impl<'de> Visitor<'de> for EitherFormat {
    type Value = Chunk;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a chunk")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Chunk, A::Error> {
        let fields = match parts.next_element()? {
            Some(count @ 1..) => {
                parts.next_element()?.map(|entries| (count, entries, Moment(0), SmallVec::new()))
            }
            _ => parts.next_element()?,
        };
        let (count, entries, made, expiries) =
            fields.ok_or_else(|| A::Error::custom("a chunk is cut short"))?;
        Ok(Chunk { count, entries, made, expiries })
    }
}
