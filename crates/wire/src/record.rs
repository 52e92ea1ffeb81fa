//! The redo record: the rows that a batch of cranks changed, applied together or not at all.
//!
//! A record is one byte of flags, then its changes. A change is an operation byte, a key and, unless it deletes, a
//! value; each is its length as a varint, then its bytes. A key appears at most once in a record, but
//! for ranges, which come before the other changes to their keys.
//!
//! The log is divided into **epochs**, and a flag marks the last record of each. A checkpoint always covers whole
//! epochs. The kernel relies on that to forget rows that are born and die within one.

/// The one row of the kernel's that the store reads: a postcard `u64`, the bytes that finishing what the kernel has begun may add.
pub const OWED_KEY: &[u8] = &[0, 0];
/// What the keys of the store's own rows start with. The kernel passes over them.
pub const TENURE_PREFIX: &[u8] = &[0, 0xff];

const ENDS_EPOCH: u8 = 1;
const PUT: u8 = 0;
const CREATE: u8 = 1;
const DELETE: u8 = 2;
const DELETE_RANGE: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Change<'a> {
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
    /// A put of a key that is known to be absent, so a later delete cancels it.
    Create {
        key: &'a [u8],
        value: &'a [u8],
    },
    /// The key may already be absent.
    Delete {
        key: &'a [u8],
    },
    /// Deletes every key from `from` on that is before `to`. The two begin with the same byte. 0.7 cannot read it.
    DeleteRange {
        from: &'a [u8],
        to: &'a [u8],
    },
}

impl<'a> Change<'a> {
    /// The first that it may change.
    #[inline]
    pub fn key(self) -> &'a [u8] {
        let (Self::Put { key, .. }
        | Self::Create { key, .. }
        | Self::Delete { key }
        | Self::DeleteRange { from: key, .. }) = self;
        key
    }

    pub fn apply_to(self, rows: &mut std::collections::BTreeMap<Vec<u8>, Vec<u8>>) {
        match self {
            Self::Put { key, value } | Self::Create { key, value } => {
                _ = rows.insert(key.into(), value.into())
            }
            Self::Delete { key } => _ = rows.remove(key),
            Self::DeleteRange { from, to } => {
                rows.extract_if(from.to_vec()..to.to_vec(), |_, _| true).for_each(drop)
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, thiserror::Error)]
#[error("malformed record")]
pub struct Malformed;

/// A record being written.
#[derive(Clone, Debug)]
pub struct Writer(Vec<u8>);

impl Writer {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut buffer = Vec::with_capacity(bytes);
        buffer.push(0);
        Self(buffer)
    }

    pub fn push(&mut self, change: Change<'_>) {
        let (operation, key, value) = match change {
            Change::Put { key, value } => (PUT, key, Some(value)),
            Change::Create { key, value } => (CREATE, key, Some(value)),
            Change::Delete { key } => (DELETE, key, None),
            Change::DeleteRange { from, to } => (DELETE_RANGE, from, Some(to)),
        };
        self.0.push(operation);
        put_sized(&mut self.0, key);
        if let Some(value) = value {
            put_sized(&mut self.0, value);
        }
    }

    /// Adds a put, or if `is_new` a create, that is encoded in place. Returns the value's length.
    #[inline]
    pub fn put<T: serde::Serialize>(
        &mut self,
        is_new: bool,
        key: impl FnOnce(&mut Vec<u8>),
        value: &T,
    ) -> usize {
        self.0.push(if is_new { CREATE } else { PUT });
        write_sized(&mut self.0, key);
        write_sized(&mut self.0, |out| append(out, value))
    }

    #[inline]
    pub fn delete(&mut self, key: impl FnOnce(&mut Vec<u8>)) {
        self.0.push(DELETE);
        write_sized(&mut self.0, key);
    }

    /// Moves the changes of `other` to its end.
    pub fn append(&mut self, other: &mut Self) {
        self.0.extend_from_slice(&other.0[1..]);
        other.0.truncate(1);
        other.0.shrink_to(64 << 10);
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn finish(mut self, ends_epoch: bool) -> Vec<u8> {
        self.0[0] = if ends_epoch { ENDS_EPOCH } else { 0 };
        self.0
    }
}

/// The empty record ends no epoch.
pub fn ends_epoch(record: &[u8]) -> bool {
    record.first().is_some_and(|flags| flags & ENDS_EPOCH != 0)
}

/// The empty record has no changes. The iterator ends after an error.
pub fn changes(record: &[u8]) -> impl Iterator<Item = Result<Change<'_>, Malformed>> {
    let mut rest = record.get(1..).unwrap_or_default();
    std::iter::from_fn(move || {
        let operation = *rest.split_off_first()?;
        let change = take_change(operation, &mut rest);
        if change.is_err() {
            rest = &[];
        }
        Some(change)
    })
}

fn take_change<'a>(operation: u8, rest: &mut &'a [u8]) -> Result<Change<'a>, Malformed> {
    let key = take_sized(rest)?;
    match operation {
        PUT => Ok(Change::Put { key, value: take_sized(rest)? }),
        CREATE => Ok(Change::Create { key, value: take_sized(rest)? }),
        DELETE => Ok(Change::Delete { key }),
        DELETE_RANGE => {
            let is_range = |to: &&[u8]| key < *to && key.first() == to.first();
            Ok(Change::DeleteRange {
                from: key,
                to: Some(take_sized(rest)?).filter(is_range).ok_or(Malformed)?,
            })
        }
        _ => Err(Malformed),
    }
}

/// Appends `bytes`, behind their length as a varint.
#[inline]
pub fn put_sized(buffer: &mut Vec<u8>, bytes: &[u8]) {
    append(buffer, serde_bytes::Bytes::new(bytes));
}

/// Like [`put_sized`], of whatever `write` appends. Returns the length of that.
#[inline]
pub fn write_sized(buffer: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> usize {
    let at = buffer.len();
    buffer.push(0);
    write(buffer);
    let length = buffer.len() - at - 1;
    if length < 0x80 {
        buffer[at] = length as u8;
    } else {
        widen_length(buffer, at, length);
    }
    length
}

fn widen_length(buffer: &mut Vec<u8>, at: usize, length: usize) {
    let mut varint = [0; 10];
    let varint = postcard::to_slice(&length, &mut varint).expect("a varint has at most 10 bytes");
    buffer.extend_from_slice(&varint[1..]);
    buffer.copy_within(at + 1..at + 1 + length, at + varint.len());
    buffer[at..at + varint.len()].copy_from_slice(varint);
}

/// Takes what [`put_sized`] wrote from the front of `rest`.
#[inline]
pub fn take_sized<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    // Entries and rows are mostly short, and a call to the general decoder would be most of the cost of passing one.
    let (bytes, after) = match **rest {
        [length @ ..0x80, ref tail @ ..] => tail.split_at_checked(length.into()),
        [low, high @ ..0x80, ref tail @ ..] => {
            tail.split_at_checked(usize::from(high) << 7 | usize::from(low & 0x7f))
        }
        _ => postcard::take_from_bytes(rest).ok(),
    }
    .ok_or(Malformed)?;
    *rest = after;
    Ok(bytes)
}

/// Appends the postcard encoding of `value`.
#[inline]
pub fn append<T: serde::Serialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    struct Tail<'a>(&'a mut Vec<u8>);

    impl postcard::ser_flavors::Flavor for Tail<'_> {
        type Output = ();

        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            // Most writes are one-byte varints, for which a call to `memcpy` is the whole cost.
            match bytes {
                [byte] => self.0.push(*byte),
                _ => self.0.extend_from_slice(bytes),
            }
            Ok(())
        }

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, Tail(buffer)).expect("our types all have a postcard encoding");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sized_bytes_of_any_length_are_taken_whole_or_not_at_all() {
        for length in [0, 1, 127, 128, 129, 16_383, 16_384, 70_000] {
            let (bytes, mut buffer) = (vec![0x85; length], Vec::new());
            put_sized(&mut buffer, &bytes);
            assert_eq!(take_sized(&mut &buffer[..buffer.len() - 1]), Err(Malformed));
            buffer.push(9);
            let mut rest = &buffer[..];
            assert_eq!((take_sized(&mut rest), rest), (Ok(&bytes[..]), &[9][..]));
        }
    }
}
