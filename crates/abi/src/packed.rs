//! Many keys or values in one run of bytes. Each is a little-endian word, and then that many bytes unless it is a mark.

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Item<'a> {
    Bytes(&'a [u8]),
    Absent,
    /// It has a reference, and must be asked for by itself.
    Apart,
}

const ABSENT: u32 = u32::MAX;
const APART: u32 = u32::MAX - 1;

#[inline]
pub fn push(packed: &mut Vec<u8>, item: Item<'_>) {
    match item {
        Item::Bytes(bytes) => {
            packed.extend((bytes.len() as u32).to_le_bytes());
            packed.extend_from_slice(bytes);
        }
        Item::Absent => packed.extend(ABSENT.to_le_bytes()),
        Item::Apart => packed.extend(APART.to_le_bytes()),
    }
}

/// Takes the first item. `None` if there is no whole one.
#[inline]
pub fn take<'a>(packed: &mut &'a [u8]) -> Option<Item<'a>> {
    let (word, rest) = packed.split_first_chunk()?;
    let (item, rest) = match u32::from_le_bytes(*word) {
        ABSENT => (Item::Absent, rest),
        APART => (Item::Apart, rest),
        length => rest.split_at_checked(length as usize).map(|(bytes, rest)| (Item::Bytes(bytes), rest))?,
    };
    *packed = rest;
    Some(item)
}
